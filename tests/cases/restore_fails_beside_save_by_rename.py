#!/usr/bin/env python3
"""Jobs on another mount save files by rename while a user restores their directory. Control: the jobs save files of another directory.
Right outcome: each restoration succeeds."""

from pathlib import Path

from common import BINARY, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

NAMES, ROUND_COUNT = [f"state-{index}" for index in range(4)], 150


def save_repeatedly(mount: Path, name: str) -> None:
    while True:
        (mount / name).write_text("new")
        (mount / name).rename(mount / ("other" if IS_CONTROL else "project") / name)


def check_restorations(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount = cluster.get_mount("austin")
    run_command("sh", "-ec", "mkdir other project; cd project; echo old | tee $*", "sh", *NAMES, cwd=mount)
    run_command(BINARY, "snapshot", "create", "first", mount)
    jobs = [PROCESS_CONTEXT.Process(target=save_repeatedly, args=(cluster.get_mount("austin", 1), name)) for name in NAMES]
    for job in jobs:
        job.start()
    arguments = "snapshot", "restore", mount / "project", "--from", "first"
    results = [run_command(BINARY, *arguments, check=False) for _ in range(ROUND_COUNT)]
    for job in jobs:
        job.kill()
    failures = [result.stdout for result in results if result.returncode != 0]
    return Result(not failures, f"{len(failures)} of {ROUND_COUNT} restorations fail: {failures[:1]}")


run_case(check_restorations)
