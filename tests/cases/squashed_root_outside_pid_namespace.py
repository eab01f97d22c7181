#!/usr/bin/env python3
"""A mount with --squash-root runs in a PID namespace of its own. uid 1000 has a FIFO and a socket of mode 0600 on it. Root, outside that
namespace, opens the FIFO and connects to the socket. Control: the mount shares the namespace. Right outcome: both calls give EACCES."""

import contextlib
import os
import socket
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until

OWNER_UID = 1000


def check_calls(work_directory: Path) -> Result:
    cluster, mount = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "squashed"
    mount.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--squash-root", "--foreground", mount]
    subprocess.Popen(([] if IS_CONTROL else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount.is_mount, 20)
    os.chdir(mount)
    os.umask(0o177)
    os.setegid(OWNER_UID)
    os.seteuid(OWNER_UID)
    server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
    server.bind("socket")
    os.mkfifo("fifo")
    os.seteuid(0)
    os.setegid(0)
    allowed_calls = []
    for name, call in ("open", lambda: os.open("fifo", os.O_RDWR)), ("connect", lambda: client.connect("socket")):
        with contextlib.suppress(PermissionError):
            call()
            allowed_calls.append(name)
    return Result(not allowed_calls, f"{allowed_calls=}")


run_case(check_calls, commands=["unshare"], needs_root=True)
