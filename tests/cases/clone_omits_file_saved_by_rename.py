#!/usr/bin/env python3
"""Jobs on another mount save the files project/state-N by rename, so those names always exist. Meanwhile a user runs `clone` and `snapshot diff` on project.
No fault occurs. Control: the jobs overwrite the files in place.
Right outcome: each clone that succeeds has all files, and no diff lists one as deleted."""

import json
import os
from pathlib import Path

from common import BINARY, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

FILE_COUNT, JOB_COUNT, ROUND_COUNT = 1000, 8, 40


def save_repeatedly(mount: Path, name: str) -> None:
    while True:
        if IS_CONTROL:
            (mount / "project" / name).write_text("new")
        else:
            (mount / name).write_text("new")
            (mount / name).rename(mount / "project" / name)


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 3 --mounts 2")
    mount, names = cluster.get_mount("austin"), [f"state-{index}" for index in range(JOB_COUNT)]
    project = mount / "project"
    project.mkdir()
    for name in *names, *map(str, range(FILE_COUNT)):
        (project / name).write_text("old")
    run_command(BINARY, "snapshot", "create", "earlier", mount)
    jobs = [PROCESS_CONTEXT.Process(target=save_repeatedly, args=(cluster.get_mount("austin", 1), name)) for name in names]
    for job in jobs:
        job.start()
    omitted_count = deleted_count = listing_count = 0
    for index in range(ROUND_COUNT):
        run_command(BINARY, "clone", project, mount / f"clone-{index}")
        omitted_count += not all((mount / f"clone-{index}" / name).exists() for name in names)
        changes = json.loads(run_command(BINARY, "snapshot", "diff", project, "earlier", "--json").stdout)
        deleted_count += any(change["change"] == "deleted" for change in changes)
        listing_count += len(os.listdir(project)) != FILE_COUNT + JOB_COUNT or not all((project / name).exists() for name in names)
    assert all(job.is_alive() for job in jobs)
    for job in jobs:
        job.kill()
    summary = f"of {ROUND_COUNT} rounds, {omitted_count} successful clones lack a file, and {deleted_count} diffs list one as deleted"
    return Result(omitted_count == deleted_count == 0, f"{summary}; {listing_count} listings through the mount lack one")


run_case(check_copies)
