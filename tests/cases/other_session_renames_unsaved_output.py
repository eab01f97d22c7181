#!/usr/bin/env python3
"""The disks for chunks are full. A command redirects its output to `result.new`, and exits with status 0. A second command of the same user, in
another session, renames that over `result`, as in `ssh host 'job > result.new' && ssh host 'mv result.new result'`. Control: one session runs both.
Right outcome: for another mount, `result` has the old content or the whole output."""

from pathlib import Path

from common import IS_CONTROL, Result, run_case, run_command
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk


def check_result(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "result").write_bytes(b"old")
    fill_chunk_disk(cluster)
    commands = f"printf '%0{EDIT_BYTES}d' 0 > result.new", "mv result.new result"
    statuses = [run_command("sh", "-c", command, cwd=mount, check=False, start_new_session=not IS_CONTROL).returncode for command in commands]
    size = (other_mount / "result").stat().st_size
    return Result(size in (len(b"old"), EDIT_BYTES), f"{statuses=}, {size=}")


run_case(check_result, needs_root=True)
