#!/usr/bin/env python3
"""On a mount with --squash-root, uid 1000 has a FIFO of mode 0600. Root opens it through io_uring.
Control: uid 65534, to which root is squashed, does. Right outcome: EACCES."""

import ctypes
import errno
import mmap
import os
import struct
from pathlib import Path

from common import IS_CONTROL, Cluster, MissingRequirementError, Result, run_as_user, run_case

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OP_OPENAT, IORING_ENTER_GETEVENTS, IORING_OFF_SQES = 18, 1, 0x10000000
AT_FDCWD = -100


def open_through_ring(path: Path) -> int:
    """Returns a descriptor, or a negated errno."""
    syscall, parameters, name = ctypes.CDLL(None).syscall, ctypes.create_string_buffer(120), ctypes.create_string_buffer(bytes(path))
    ring_descriptor = syscall(SYS_IO_URING_SETUP, 1, parameters)
    if ring_descriptor < 0:
        raise MissingRequirementError("the case needs io_uring")
    tail_offset, completions_offset = struct.unpack_from("44xI52xI", parameters.raw)
    rings = mmap.mmap(ring_descriptor, mmap.PAGESIZE)
    entry = struct.pack("B3xi8xQ4xI32x", IORING_OP_OPENAT, AT_FDCWD, ctypes.addressof(name), os.O_RDWR)
    mmap.mmap(ring_descriptor, len(entry), offset=IORING_OFF_SQES).write(entry)
    struct.pack_into("I", rings, tail_offset, 1)
    assert syscall(SYS_IO_URING_ENTER, ring_descriptor, 1, 1, IORING_ENTER_GETEVENTS, None, None) == 1
    return struct.unpack_from("8xi", rings, completions_offset)[0]


def check_open(work_directory: Path) -> Result:
    cluster, mount = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "squashed"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", work_directory / "mount.log", mount)
    run_as_user(1000, "mkfifo", "-m", "600", mount / "fifo")
    os.seteuid(65534 if IS_CONTROL else 0)
    result = open_through_ring(mount / "fifo")
    return Result(result == -errno.EACCES, f"the open returned {result}")


run_case(check_open, needs_root=True)
