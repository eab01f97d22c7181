#!/usr/bin/env python3
"""A user has a directory open. Another mount gives it to that user, or to one of the user's groups, and the user calls `fchmod`
with mode 2775. Control: the user calls `fstat` first. Right outcome: each `fchmod` succeeds, and the mode is 2775."""

import os
import stat
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

OWNER_UID = 1001
PROJECT_GID = 5000
EXPECTED_MODE = 0o2775


def check_fchmod(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    os.setgroups([PROJECT_GID])
    results = {}
    for name, first_uid in ("chown", 0), ("chgrp", OWNER_UID):
        path, other_path = cluster.get_mount("austin") / name, cluster.get_mount("austin", 1) / name
        path.mkdir()
        os.chown(path, first_uid, 0)
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        os.chown(other_path, OWNER_UID, PROJECT_GID)
        time.sleep(2)
        if IS_CONTROL:
            os.fstat(descriptor)
        os.setegid(OWNER_UID)
        os.seteuid(OWNER_UID)
        try:
            os.fchmod(descriptor, EXPECTED_MODE)
            results[name] = f"{stat.S_IMODE(other_path.stat().st_mode):o}"
        except PermissionError:
            results[name] = "EPERM"
        finally:
            os.seteuid(0)
            os.setegid(0)
    return Result(set(results.values()) == {f"{EXPECTED_MODE:o}"}, f"fchmod to {EXPECTED_MODE:o} after each change: {results}")


run_case(check_fchmod, needs_root=True)
