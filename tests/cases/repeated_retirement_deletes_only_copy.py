#!/usr/bin/env python3
"""`site retire` is killed after it has reported its first file. A user deletes a file that is still unreadable, and the operator repeats
the command. Control: the user deletes nothing.
Right outcome: each old content is still in a file."""

import os
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, MissingRequirementError, Result, run_case, wait_until

FILE_COUNT = 200


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"tool{index}" for index in range(FILE_COUNT)]
    for name in names:
        (munich / name).write_text(name)
    cluster.sync_sites()
    for name in names:
        (munich / name).write_bytes(os.urandom(MIB + 1))
        (munich / name).chmod(0o755)
    assert wait_until(lambda: (austin / names[-1]).stat().st_mode & 0o111 != 0, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    first_run = subprocess.Popen([BINARY, "site", "retire", "--cluster", cluster.directory, "munich"], stdout=subprocess.PIPE)
    assert first_run.stdout is not None
    first_run.stdout.readline()
    first_run.kill()
    first_run.wait()
    unrestored_paths = [austin / name for name in names if (austin / name).stat().st_size > MIB]
    if not unrestored_paths:
        raise MissingRequirementError("all files were restored before the interruption, so the trigger is missing")

    if not IS_CONTROL:
        unrestored_paths[-1].unlink()
    output = cluster.run_admin("site retire", "munich", "--timeout", 30).stdout
    contents = {path.read_bytes() for path in austin.rglob("*") if path.is_file()}
    missing_names = [name for name in names if name.encode() not in contents]
    return Result(not missing_names, f"no file has the content of {missing_names}; {output[-200:]}")


run_case(check_retirement)
