#!/usr/bin/env python3
"""Two mounts have a directory open. It is removed, and one of them calls `fchmod`.
Control: a local directory. Right outcome: `fstat` on the other gives the new mode."""

import os
import stat
from pathlib import Path

from common import Result, run_case, start_cluster_or_control


def check_mode(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "directory" for index in range(2)]
    paths[0].mkdir()
    descriptors = [os.open(path, os.O_RDONLY) for path in paths]
    paths[0].rmdir()
    os.fchmod(descriptors[0], 0o700)
    mode = stat.S_IMODE(os.fstat(descriptors[1]).st_mode)
    return Result(mode == 0o700, f"fstat gives {mode=:o}")


run_case(check_mode)
