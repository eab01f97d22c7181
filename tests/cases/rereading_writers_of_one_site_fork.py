#!/usr/bin/env python3
"""A process on austin-0 has read a file, munich rewrites it, and a viewer's lock moves the mount to that version. That process and one on
austin-1 take turns to read, write their own byte and call `fsync`, without locks. Control: munich does not write.
Right outcome: one version has all writes of the site."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_writes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"o" * 8)
    first, viewer = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)
    os.read(first, 8)
    cluster.sync_sites()
    if not IS_CONTROL:
        (munich / "f").write_bytes(b"m" * 8)
    cluster.sync_sites()
    fcntl.flock(viewer, fcntl.LOCK_SH)
    os.close(viewer)
    second = os.open(cluster.get_mount("austin", 1) / "f", os.O_RDWR)
    for offset, descriptor in enumerate([second, first] * 4):
        os.pread(descriptor, 8, 0)
        os.pwrite(descriptor, b"%d" % offset, offset)
        os.fsync(descriptor)
    os.close(first)
    os.close(second)
    cluster.sync_sites()
    contents = [each.read_bytes() for each in munich.glob("f*")]
    return Result(b"01234567" in contents, f"{contents=}")


run_case(check_writes)
