#!/usr/bin/env python3
"""On a mount with --squash-root, uid 1000 has a socket, a FIFO and a file. Root uses each of them, with several modes.
Control: uid 65534, to which root is squashed, makes the calls. Right outcome: the permissions of others decide."""

import ctypes
import errno
import os
import socket
import struct
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_OPENAT2, IN_MODIFY = 437, 2


def check_calls(work_directory: Path) -> Result:
    cluster, mount = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "squashed"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", work_directory / "mount.log", mount)
    os.chdir(mount)
    os.setegid(65534)
    os.seteuid(1000)
    server, client = (socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) for _ in range(2))
    server.bind("socket")
    os.mkfifo("fifo")
    Path("file").touch()
    address, open_how = struct.pack("H7s", socket.AF_UNIX, b"socket"), struct.pack("3Q", os.O_RDWR, 0, 0)
    calls = {
        "connect": (0o2, lambda: LIBC.connect(client.fileno(), address, len(address))),
        "sendto": (0o2, lambda: LIBC.sendto(client.fileno(), b"x", 1, 0, address, len(address))),
        "open": (0o4, lambda: LIBC.open(b"fifo", os.O_RDONLY | os.O_NONBLOCK)),
        "openat2": (0o6, lambda: LIBC.syscall(SYS_OPENAT2, 0, bytes(mount / "fifo"), open_how, len(open_how))),
        "inotify": (0o4, lambda: LIBC.inotify_add_watch(LIBC.inotify_init(), b"file", IN_MODIFY)),
        "access": (0o2, lambda: int(os.access("file", os.W_OK, effective_ids=True)) - 1),
        "stat": (0, lambda: Path("fifo").stat().st_size),
    }
    faults = []
    for bits in (0, 0o2, 0o4, 0o6):
        for name in ("socket", "fifo", "file"):
            Path(name).chmod(0o600 | bits * 0o11)
        os.seteuid(0)
        os.seteuid(65534 if IS_CONTROL else 0)
        for name, (required_bits, call) in calls.items():
            ctypes.set_errno(errno.EACCES)
            error = ctypes.get_errno() if call() < 0 else 0
            if error != (errno.EACCES if required_bits & ~bits else 0):
                faults.append(f"{name} with {bits=}: {error=}")
        os.seteuid(0)
        os.seteuid(1000)
    return Result(not faults, f"wrong results: {faults}")


run_case(check_calls, needs_root=True)
