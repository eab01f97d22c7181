#!/usr/bin/env python3
"""A process at austin keeps files open, and munich writes them concurrently. A second mount at austin keeps austin's versions,
and removes a FIFO and a directory that the process has open too. The process then makes one call through each descriptor.
Control: nothing is written or removed. Right outcome: each call succeeds, on the file that has the process's bytes."""

import errno
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

PURGE_SECONDS = 10


def check_calls(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    first, second = cluster.get_mount("austin"), cluster.get_mount("austin", 1)

    def set_xattr(descriptor: int, path: Path) -> bool:
        os.setxattr(descriptor, "user.tag", b"value")
        return os.listxattr(path) == ["user.tag"]

    def list_xattrs(descriptor: int, path: Path) -> bool:
        os.setxattr(path, "user.tag", b"value")
        return os.listxattr(descriptor) == ["user.tag"]

    descriptors = {call: os.open(first / call.__name__, os.O_WRONLY | os.O_CREAT) for call in (set_xattr, list_xattrs)}
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    for call, descriptor in descriptors.items():
        os.write(descriptor, b"austin")
        os.fsync(descriptor)
        if not IS_CONTROL:
            (cluster.get_mount("munich") / call.__name__).write_bytes(b"munich")
    cluster.run_dev("heal")
    cluster.sync_sites()
    failures = []
    for call, descriptor in descriptors.items():
        for copy in second.glob(f"{call.__name__}.conflict-austin-*"):
            copy.rename(second / call.__name__)
        if not call(descriptor, second / call.__name__):
            failures.append(call.__name__)

    os.mkfifo(first / "fifo")
    (first / "directory").mkdir()
    removed = {"fifo": os.open(first / "fifo", os.O_RDWR), "directory": os.open(first / "directory", os.O_RDONLY)}
    if not IS_CONTROL:
        (second / "fifo").unlink()
        (second / "directory").rmdir()
        time.sleep(PURGE_SECONDS)
    for name, descriptor in removed.items():
        try:
            os.fchmod(descriptor, 0o700)
            assert os.fstat(descriptor).st_mode & 0o777 == 0o700
        except OSError as error:
            failures.append(f"fchmod of the {name}: {errno.errorcode[error.errno]}")
    return Result(not failures, f"{failures=}")


run_case(check_calls)
