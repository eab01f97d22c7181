#!/usr/bin/env python3
"""A process has a script open. Another mount rewrites it and makes it executable. The process checks its access through
/dev/fd. Control: a local directory. Right outcome: the script is executable."""

import os
from pathlib import Path

from common import Result, run_case, start_cluster_or_control


def check_access(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "script" for index in range(2))
    path.write_text("old")
    descriptor = os.open(path, os.O_RDONLY)
    other_path.write_text("#!/bin/sh\n")
    other_path.chmod(0o755)
    is_executable = os.access(f"/dev/fd/{descriptor}", os.X_OK)
    return Result(is_executable, f"is_executable={is_executable}")


run_case(check_access)
