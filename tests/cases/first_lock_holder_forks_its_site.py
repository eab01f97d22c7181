#!/usr/bin/env python3
"""A process on austin-0 has read a file once without a lock, and munich rewrites it. A process on austin-1 then opens it. Both take
turns to write their own byte under `flock`, and austin-0 starts, with a write without a read. Control: the first read is under a lock.
Right outcome: each read under the lock shows all earlier locked writes of the site, and one version has all of them."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_writes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"o" * 8)
    first = os.open(path, os.O_RDWR)
    fcntl.flock(first, fcntl.LOCK_SH if IS_CONTROL else fcntl.LOCK_UN)
    os.read(first, 8)
    fcntl.flock(first, fcntl.LOCK_UN)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"m" * 8)
    cluster.sync_sites()
    second, reads = os.open(cluster.get_mount("austin", 1) / "f", os.O_RDWR), []
    for offset, descriptor in enumerate([first, second] * 4):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        if offset > 0:
            reads.append(os.pread(descriptor, offset, 0))
        os.pwrite(descriptor, b"%d" % offset, offset)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(first)
    os.close(second)
    cluster.sync_sites()
    contents = [each.read_bytes() for each in munich.glob("f*")]
    return Result(b"01234567" in contents and all(map(b"01234567".startswith, reads)), f"{reads=}, {contents=}")


run_case(check_writes)
