#!/usr/bin/env python3
"""A user on a mount with --squash-root has a log of root open, which root then makes private on a trusted mount. The user
writes, and squashed root sets the times. Control: the log belongs to a third user. Right outcome: utimens fails."""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

WRITER_UID = 1000
OWNER_UID = 1002 if IS_CONTROL else 0


def check_times(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    trusted, squashed = cluster.get_mount("austin"), work_directory / "squashed"
    squashed.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", "mount.log", squashed)
    (trusted / "log").touch()
    (trusted / "log").chmod(0o666)
    os.chown(trusted / "log", OWNER_UID, OWNER_UID)
    os.seteuid(WRITER_UID)
    descriptor = os.open(squashed / "log", os.O_WRONLY)
    os.seteuid(0)
    (trusted / "log").chmod(0o600)
    os.seteuid(WRITER_UID)
    os.write(descriptor, b"line\n")
    os.seteuid(0)
    with contextlib.suppress(OSError):
        os.utime(squashed / "log", (1, 1))
    mtime = (trusted / "log").stat().st_mtime
    return Result(mtime != 1, f"mtime={mtime} after utimens(1, 1) by squashed root")


run_case(check_times, needs_root=True)
