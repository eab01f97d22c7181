#!/usr/bin/env python3
"""A mount has a writer and a reader of a file of 8 bytes. Munich rewrites it with 2 bytes. The writer calls ftruncate(4).
Control: no reader. Right outcome: the writer's version has 4 bytes."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "data").write_bytes(b"keepDROP")
    descriptor = os.open(austin / "data", os.O_WRONLY)
    if not IS_CONTROL:
        os.open(austin / "data", os.O_RDONLY)
    cluster.sync_sites()
    (munich / "data").write_bytes(b"mm")
    cluster.sync_sites()
    os.ftruncate(descriptor, 4)
    size = os.fstat(descriptor).st_size
    os.close(descriptor)
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("data*")}
    return Result(size == len(contents["data"]) == 4, f"{size=} {contents=}")


run_case(check_file)
