#!/usr/bin/env python3
"""The disks for chunks are full. Under `flock`, a job overwrites `ledger`, gets ENOSPC from `fsync`, and releases the lock. It keeps its
descriptor. A job on another mount takes the lock and reads `ledger`. The disks get space again. Control: the first job omits `fsync`.
Right outcome: `ledger` does not change under the second job's lock."""

import contextlib
import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Result, run_case, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk


def check_ledger(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "ledger").write_bytes(b"0" * EDIT_BYTES)
    (mount / "lock").touch()
    fill_chunk_disk(cluster)
    first_lock, writer = os.open(mount / "lock", os.O_RDONLY), os.open(mount / "ledger", os.O_WRONLY)
    fcntl.flock(first_lock, fcntl.LOCK_EX)
    os.pwrite(writer, b"1" * EDIT_BYTES, 0)
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            os.fsync(writer)
            raise RuntimeError("`fsync` has succeeded on full disks")
    with contextlib.suppress(OSError):
        fcntl.flock(first_lock, fcntl.LOCK_UN)
    ledger = other_mount / "ledger"
    with (other_mount / "lock").open() as second_lock:
        fcntl.flock(second_lock, fcntl.LOCK_EX)
        content = ledger.read_bytes()
        (work_directory / "disk" / "filler").unlink()
        has_changed = wait_until(lambda: ledger.read_bytes() != content, 15)
    return Result(not has_changed, f"{has_changed=}, names={sorted(os.listdir(other_mount))}")


run_case(check_ledger, needs_root=True)
