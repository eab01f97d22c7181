#!/usr/bin/env python3
"""A mount in a PID namespace of its own cannot tell `pwrite` at the kernel's size from `RWF_APPEND`. Another mount changes the
size. Right outcome: only a write that would overwrite unsaved data fails, once, with EINTR and without effect."""

import ctypes
import errno
import os
import subprocess
from pathlib import Path

from common import BINARY, Cluster, Result, run_case, wait_until

LIBC = ctypes.CDLL(None, use_errno=True)
LENGTH = 1000


def write_once(descriptor, data):
    """Unlike `os.pwrite`, it does not repeat the call."""
    count = LIBC.pwrite(descriptor, data, ctypes.c_size_t(len(data)), ctypes.c_int64(0))
    return "ok" if count == len(data) else errno.errorcode[ctypes.get_errno()]


def check_writes(work_directory: Path) -> Result:
    cluster, mount_point, errors = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "container", []
    mount_point.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount_point]
    subprocess.Popen(["unshare", "--pid", "--fork", *command], stderr=subprocess.DEVNULL)
    assert wait_until(mount_point.is_mount, 20)
    for access in [os.O_WRONLY, os.O_RDWR]:
        for name, other_offset, is_saved in [("unsaved", 0, False), ("saved", 0, True), ("separate", LENGTH, False)]:
            other_path = cluster.get_mount("austin") / f"{name}-{access}"
            descriptor = os.open(mount_point / other_path.name, access | os.O_CREAT)
            other_descriptor = os.open(other_path, os.O_WRONLY)
            os.pwrite(other_descriptor, b"a" * 2 * LENGTH, other_offset)
            if is_saved:
                os.fsync(other_descriptor)
            outcome = write_once(descriptor, b"b" * LENGTH)
            if name == "unsaved":
                os.fsync(descriptor)
                if (outcome, other_path.read_bytes()) != ("EINTR", b"a" * 2 * LENGTH):
                    errors.append(f"{other_path.name}: the first write gave {outcome}, or had an effect")
            if outcome == "EINTR" and name != "separate":
                outcome = write_once(descriptor, b"b" * LENGTH)
            os.close(descriptor)
            if (outcome, other_path.read_bytes()) != ("ok", b"b" * LENGTH + b"a" * (LENGTH + other_offset)):
                errors.append(f"{other_path.name}: the last write gave {outcome}, or the content is wrong")
    return Result(not errors, f"errors={errors}")


run_case(check_writes, commands=["unshare"], needs_root=True)
