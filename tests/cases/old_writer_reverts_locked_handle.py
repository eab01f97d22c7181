#!/usr/bin/env python3
"""A mount has an idle writer and a reader of a file, which munich then rewrites. A new handle locks, reads, writes and syncs the
new version. The old writer writes one byte. Control: no reader. Right outcome: the new handle still reads its own write, and
one version has both of its writes."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "data").write_bytes(b"oooooooo")
    old_writer = os.open(austin / "data", os.O_WRONLY)
    if not IS_CONTROL:
        os.open(austin / "data", os.O_RDONLY)
    cluster.sync_sites()
    (munich / "data").write_bytes(b"mmmmmmmm")
    cluster.sync_sites()
    descriptor = os.open(austin / "data", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pread(descriptor, 100, 0)
    os.pwrite(descriptor, b"1", 0)
    os.fsync(descriptor)
    os.pwrite(old_writer, b"F", 7)
    read_back = os.pread(descriptor, 100, 0)
    os.pwrite(descriptor, b"2", 1)
    os.close(descriptor)
    os.close(old_writer)
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("data*")}
    return Result(read_back == b"1mmmmmmm" and b"12mmmmmm" in contents.values(), f"{read_back=} {contents=}")


run_case(check_file)
