#!/usr/bin/env python3
"""A user has a file open. Another mount makes that user its owner, and the user calls `fchmod`.
Control: the user calls `fstat` first. Right outcome: `fchmod` succeeds."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

OWNER_UID = 1001


def check_fchmod(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    descriptor = os.open(cluster.get_mount("austin") / "file", os.O_CREAT | os.O_RDONLY, 0o644)
    os.chown(cluster.get_mount("austin", 1) / "file", OWNER_UID, -1)
    time.sleep(1)
    if IS_CONTROL:
        os.fstat(descriptor)
    os.seteuid(OWNER_UID)
    try:
        os.fchmod(descriptor, 0o600)
    except PermissionError:
        return Result(False, "fchmod failed with EPERM")
    finally:
        os.seteuid(0)
    return Result(True, "fchmod succeeded")


run_case(check_fchmod, needs_root=True)
