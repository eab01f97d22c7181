#!/usr/bin/env python3
"""A mount has a file open. Another mount of its site appends, closes and removes it. 10 s later the first appends, calls fsync and reads.
Control: the file is not removed. Right outcome: it reads both appends."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "spool" for index in range(2)]
    paths[0].write_bytes(b"0;")
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND)
    reader = os.open(paths[0], os.O_RDONLY)
    # A new leader does not yet know which clients have handles.
    time.sleep(10)
    with paths[1].open("ab") as file:
        file.write(b"other;")
    if not IS_CONTROL:
        paths[1].unlink()
    time.sleep(10)
    os.write(descriptor, b"own;")
    os.fsync(descriptor)
    content = os.read(reader, 100)
    return Result(content == b"0;other;own;", f"{content=}")


run_case(check_file)
