#!/usr/bin/env python3
"""A process has a directory open. Another mount changes its mode and removes it, and its record is purged.
Control: a local directory. Right outcome: `fstat` gives the last mode."""

import os
import stat
import time
from pathlib import Path

from common import Result, run_case, start_cluster_or_control

PURGE_SECONDS = 15


def check_mode(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "directory" for index in range(2))
    path.mkdir()
    descriptor = os.open(path, os.O_RDONLY)
    time.sleep(1)
    other_path.chmod(0o700)
    other_path.rmdir()
    time.sleep(PURGE_SECONDS)
    mode = stat.S_IMODE(os.fstat(descriptor).st_mode)
    return Result(mode == 0o700, f"fstat gives {mode=:o}")


run_case(check_mode)
