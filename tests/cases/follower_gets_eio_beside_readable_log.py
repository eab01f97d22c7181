#!/usr/bin/env python3
"""A logger appends through O_RDWR | O_APPEND, and another process of its mount follows the log. A second mount truncates it
repeatedly. Control: no truncation. Right outcome: no read fails, or returns a zero byte."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 10


def append_lines(path: Path) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    while True:
        os.write(descriptor, b"x" * 299 + b"\n")


def truncate_log(path: Path) -> None:
    while not IS_CONTROL:
        time.sleep(0.2)
        os.truncate(path, 0)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    path.touch()
    PROCESS_CONTEXT.Process(target=append_lines, args=(path,)).start()
    PROCESS_CONTEXT.Process(target=truncate_log, args=(other_path,)).start()
    descriptor, deadline = os.open(path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS
    offset = read_count = error_count = wrong_count = 0
    while time.monotonic() < deadline:
        if os.fstat(descriptor).st_size < offset:
            offset = 0
        read_count += 1
        try:
            data = os.pread(descriptor, 8192, offset)
        except OSError:
            error_count += 1
            continue
        offset, wrong_count = offset + len(data), wrong_count + (0 in data)
    return Result(error_count + wrong_count == 0, f"{read_count=}, {error_count=}, {wrong_count=}")


run_case(check_reads)
