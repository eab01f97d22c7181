#!/usr/bin/env python3
"""A process writes to an open file and calls `syncfs`, as `sync -f` does. Its mount is then killed, as in a power loss of the client.
Control: it calls `fsync`. Right outcome: if the call has succeeded, another mount reads the written bytes."""

import ctypes
import os
import re
import signal
from pathlib import Path

from common import IS_CONTROL, Cluster, MissingRequirementError, Result, find_processes, run_case


def check_durability(work_directory: Path) -> Result:
    if [int(number) for number in re.findall(r"\d+", os.uname().release)[:2]] < [6, 18]:
        raise MissingRequirementError("the case needs Linux 6.18")
    if not os.access("/dev/loop-control", os.W_OK):
        raise MissingRequirementError("the case needs loop devices")
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, libc = cluster.get_mount("austin"), ctypes.CDLL(None)
    (mount_pid,) = find_processes(mount)
    (mount / "file").write_bytes(b"old")
    descriptor = os.open(mount / "file", os.O_WRONLY)
    os.write(descriptor, b"new")
    status = (libc.fsync if IS_CONTROL else libc.syncfs)(descriptor)
    os.kill(mount_pid, signal.SIGKILL)
    content = (cluster.get_mount("austin", 1) / "file").read_bytes()
    return Result(status != 0 or content == b"new", f"{status=}, {content=}")


run_case(check_durability, needs_root=True)
