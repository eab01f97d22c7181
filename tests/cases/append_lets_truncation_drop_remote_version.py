#!/usr/bin/env python3
"""A logger at austin has a log open with O_WRONLY | O_APPEND. Munich appends a line, and a reader at austin calls `fstat`. The logger
saves one more line, and then truncates its log. Control: no `fstat`. Right outcome: the line of munich, which nobody has read, exists."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "log").write_bytes(b"old;")
    logger, reader = os.open(austin / "log", os.O_WRONLY | os.O_APPEND), os.open(austin / "log", os.O_RDONLY)
    cluster.sync_sites()
    with open(munich / "log", "ab") as file:
        file.write(b"munich;")
    cluster.sync_sites()
    if not IS_CONTROL:
        os.fstat(reader)
    os.write(logger, b"more;")
    os.fsync(logger)
    os.ftruncate(logger, 0)
    os.write(logger, b"new;")
    os.close(logger)
    cluster.sync_sites()
    contents = sorted(path.read_bytes() for path in munich.glob("log*"))
    return Result(any(b"munich;" in content for content in contents), f"{contents=}")


run_case(check_file)
