#!/usr/bin/env python3
"""A process holds a directory and a file with O_PATH. Another mount changes their modes and removes them, and their records are
purged. Control: a local directory. Right outcome: `fstat` gives the last mode, or fails with ESTALE."""

import errno
import os
import stat
import time
from pathlib import Path

from common import Result, run_case, start_cluster_or_control

PURGE_SECONDS = 20


def get_mode(descriptor: int) -> str:
    try:
        return oct(stat.S_IMODE(os.fstat(descriptor).st_mode))
    except OSError as error:
        return errno.errorcode[error.errno or 0]


def check_modes(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (mount / "directory").mkdir(0o755)
    (mount / "file").touch(0o644)
    descriptors = {name: os.open(mount / name, os.O_PATH) for name in ("directory", "file")}
    for name in descriptors:
        (other_mount / name).chmod(0o700)
    (other_mount / "directory").rmdir()
    (other_mount / "file").unlink()
    time.sleep(PURGE_SECONDS)
    modes = {name: get_mode(descriptor) for name, descriptor in descriptors.items()}
    return Result(set(modes.values()) <= {"0o700", "ESTALE"}, f"{modes=}")


run_case(check_modes)
