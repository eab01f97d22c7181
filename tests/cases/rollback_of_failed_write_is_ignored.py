#!/usr/bin/env python3
"""A mount's process runs in a PID namespace of its own, and the disks for chunks are full. A program writes a record to its journal with
`O_DSYNC`, gets `ENOSPC`, and rolls the record back with `ftruncate`. The disks get space again. Control: the mount shares the namespace.
Right outcome: after `ftruncate` and `fsync` have succeeded, the journal has the size that `ftruncate` has set."""

import os
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Result, run_case, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk

HEADER = b"header\n"


def try_sync(descriptor: int) -> bool:
    try:
        os.fsync(descriptor)
    except OSError:
        return False
    return True


def check_rollback(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory)
    mount_point, other_path = work_directory / "container", cluster.get_mount("austin") / "journal"
    mount_point.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount_point]
    subprocess.Popen(([] if IS_CONTROL else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount_point.is_mount, 20)
    other_path.write_bytes(HEADER)
    fill_chunk_disk(cluster)
    descriptor = os.open(mount_point / "journal", os.O_RDWR | os.O_DSYNC)
    try:
        os.pwrite(descriptor, os.urandom(EDIT_BYTES), len(HEADER))
    except OSError:
        os.ftruncate(descriptor, len(HEADER))
    else:
        raise RuntimeError("pwrite has succeeded on full disks")
    (work_directory / "disk" / "filler").unlink()
    assert wait_until(lambda: try_sync(descriptor), 30)
    os.close(descriptor)
    size = other_path.stat().st_size
    return Result(size == len(HEADER), f"{size=}, expected {len(HEADER)}")


run_case(check_rollback, commands=["unshare"], needs_root=True)
