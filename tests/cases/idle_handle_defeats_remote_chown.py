#!/usr/bin/env python3
"""A process at austin has two files with mode 600 open for reading and writing, and never writes. After `sync`, root at munich
runs `chown` on one and `chmod 640` on the other. Control: the process has closed them.
Right outcome: no write has raced, so both calls take effect at both sites, and the owner can read the file."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

OLD_UID, NEW_UID = 1001, 1002
IDLE_SECONDS = 10


def check_ownership(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in "chown", "chmod":
        (austin / name).write_text("content\n")
        (austin / name).chmod(0o600)
        os.chown(austin / name, OLD_UID, OLD_UID)
    cluster.sync_sites()
    descriptors = [os.open(austin / name, os.O_RDWR) for name in ("chown", "chmod")]
    while IS_CONTROL and descriptors:
        os.close(descriptors.pop())
    time.sleep(IDLE_SECONDS)
    cluster.sync_sites()
    os.chown(munich / "chown", NEW_UID, -1)
    (munich / "chmod").chmod(0o640)
    cluster.sync_sites()
    statuses = [(mount / name).stat() for mount in (austin, munich) for name in ("chown", "chmod")]
    actual = [f"{status.st_uid} {status.st_mode & 0o777:o}" for status in statuses]
    expected = [f"{NEW_UID} 600", f"{OLD_UID} 640"] * 2
    return Result(actual == expected, f"{actual=}, {expected=}")


run_case(check_ownership, needs_root=True)
