#!/usr/bin/env python3
"""Two mounts have a file open. One extends it, the other saves a byte, and the first shortens it. The other then seeks
to the end and writes. Control: it does not save that byte. Right outcome: the saved file has no zeros."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "data" for index in range(2)]
    paths[0].write_bytes(b"x" * 200)
    descriptor, other = [os.open(path, os.O_WRONLY) for path in paths]
    os.write(other, b"y" * 2000)
    os.fsync(other)
    if not IS_CONTROL:
        os.write(descriptor, b"y")
        os.fsync(descriptor)
    os.ftruncate(other, 1000)
    os.close(other)
    if os.environ.get("LOCK") == "1":
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    offset = os.lseek(descriptor, 0, os.SEEK_END)
    os.write(descriptor, b"record")
    os.close(descriptor)
    content = paths[1].read_bytes()
    return Result(content == b"y" * 1000 + b"record", f"{offset=}, expected 1000; {content.count(0)} zeros are saved")


run_case(check_file)
