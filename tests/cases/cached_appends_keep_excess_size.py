#!/usr/bin/env python3
"""A logger appends without a pause through O_RDWR | O_APPEND. A second mount truncates the log once. When the logger's mount has
learnt of that, another of its processes reads the log. Control: no truncation. Right outcome: no read returns a zero byte."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def append_lines(path: Path) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    while True:
        os.write(descriptor, b"line\n")


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    path.write_bytes(b"x" * 4 * MIB)
    descriptor = os.open(path, os.O_RDONLY)
    PROCESS_CONTEXT.Process(target=append_lines, args=(path,)).start()
    assert wait_until(lambda: os.fstat(descriptor).st_size > 4 * MIB, 30)
    if not IS_CONTROL:
        os.truncate(other_path, 0)
        assert wait_until(lambda: os.fstat(descriptor).st_size < 4 * MIB, 30)
    zero_counts = [os.pread(descriptor, 8 * MIB, 0).count(0) for _ in range(10)]
    return Result(not any(zero_counts), f"{zero_counts=}")


run_case(check_reads)
