#!/usr/bin/env python3
"""A process at austin has read a file once without a lock. Munich writes the file, and the sites converge. That process and one on
another mount of austin then each read and extend the file in turn, under flock. A viewer on the first mount reads it just after the first
lock, so that the read of the holder hits the page cache. Control: no viewer. Right outcome: one file has all records."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"0;")
    first, viewer = os.open(austin / "f", os.O_RDWR), os.open(austin / "f", os.O_RDONLY)
    os.pread(first, 99, 0)
    cluster.sync_sites()
    (munich / "f").write_bytes(expected := b"0;m;")
    cluster.sync_sites()
    second = os.open(cluster.get_mount("austin", 1) / "f", os.O_RDWR)
    for index in range(6):
        descriptor, record = (second, first)[index % 2], b"r%d;" % index
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        if index == 1 and not IS_CONTROL:
            os.pread(viewer, 99, 0)
        os.pwrite(descriptor, os.pread(descriptor, 99, 0) + record, 0)
        os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        expected += record
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("f*")}
    return Result(contents == {"f": expected}, f"{contents=}")


run_case(check_file)
