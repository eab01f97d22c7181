#!/usr/bin/env python3
"""Two sites create the same directories, which unite. A mount of the newer member's site uses them. Another mount then gives each to a
user, or to one of the user's groups, and 2 s later the user makes one call by path, twice.
Control: only one site creates the directories. Right outcome: each call succeeds, and `chmod 2775` gives mode 2775."""

import os
import stat
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

OWNER_UID = 1001
PROJECT_GID = 5000
EXPECTED_MODE = 0o2775
CALLS = {
    "chmod": lambda path: path.chmod(EXPECTED_MODE),
    "set-group-id": lambda path: path.chmod(EXPECTED_MODE),
    "utime": lambda path: os.utime(path, (1, 1)),
    "rmdir": lambda path: path.rmdir(),
}


def check_calls(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    mount, other_mount = (cluster.get_mount("munich", index) / "scratch" for index in (0, 1))
    mount.mkdir()
    mount.chmod(0o1777)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for site in ["munich"] if IS_CONTROL else ["austin", "munich"]:
        for name in CALLS:
            (cluster.get_mount(site) / "scratch" / name).mkdir()
    cluster.run_dev("heal")
    cluster.sync_sites()
    os.chown(other_mount / "set-group-id", OWNER_UID, 0)
    time.sleep(1)
    for name in CALLS:
        (mount / name).stat()
        os.chown(other_mount / name, OWNER_UID, PROJECT_GID)
    time.sleep(2)
    os.setgroups([PROJECT_GID])
    os.setegid(OWNER_UID)
    os.seteuid(OWNER_UID)
    failures = []
    for name, call in CALLS.items():
        for attempt in 1, 2:
            try:
                call(mount / name)
                break
            except PermissionError:
                failures.append(f"{name}, attempt {attempt}: EPERM")
    mode = stat.S_IMODE((other_mount / "set-group-id").stat().st_mode)
    if mode != EXPECTED_MODE:
        failures.append(f"chmod {EXPECTED_MODE:o} succeeded and gave mode {mode:o}")
    os.seteuid(0)
    return Result(not failures, "; ".join(failures) or "all calls succeeded")


run_case(check_calls, needs_root=True)
