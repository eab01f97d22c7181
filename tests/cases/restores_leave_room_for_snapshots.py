#!/usr/bin/env python3
"""A user restores 300 overwritten files with one command each, as `xargs` does.
Right outcome: each file is restored, and root can still take a snapshot."""

from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case, run_command

UID, FILE_COUNT = 1001, 300


def check_restores(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    paths = [mount / str(index) for index in range(FILE_COUNT)]
    script = f"for index in $(seq 0 {FILE_COUNT - 1}); do echo $0 > $index; done"
    run_as_user(UID, "sh", "-ec", script, "old", cwd=mount)
    run_command(BINARY, "snapshot", "create", "first", mount)
    run_as_user(UID, "sh", "-ec", script, "new", cwd=mount)
    restores = [run_as_user(UID, BINARY, "snapshot", "restore", path, "--from", "first", check=False) for path in paths]
    restored_count = sum(path.read_text() == "old\n" for path in paths)
    creation = run_command(BINARY, "snapshot", "create", "second", mount, check=False)
    summary = f"{restored_count=} of {FILE_COUNT}, last restore: {restores[-1].stdout}, create: {creation.stdout}"
    return Result(restored_count == FILE_COUNT and creation.returncode == 0, summary)


run_case(check_restores, needs_root=True)
