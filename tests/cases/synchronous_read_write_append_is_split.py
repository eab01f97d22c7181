#!/usr/bin/env python3
"""Two mounts append records of 4 KB with writev to a file that both have open with O_RDWR | O_APPEND | O_DSYNC.
Control: O_WRONLY instead of O_RDWR. Right outcome: each record is contiguous."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 4
BUFFER_COUNT = 400
RECORDS = [[letter * 10] * BUFFER_COUNT + [b"\n"] for letter in (b"A", b"B")]
OPEN_FLAGS = (os.O_WRONLY if IS_CONTROL else os.O_RDWR) | os.O_APPEND | os.O_DSYNC


def append_records(path: Path, buffers: list[bytes], deadline: float) -> None:
    descriptor = os.open(path, OPEN_FLAGS)
    while time.monotonic() < deadline:
        assert os.writev(descriptor, buffers) == sum(map(len, buffers))
        os.fsync(descriptor)
    os.close(descriptor)


def check_records(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    paths[0].touch()
    deadline = time.monotonic() + DURATION_SECONDS
    processes = [
        PROCESS_CONTEXT.Process(target=append_records, args=(path, buffers, deadline))
        for path, buffers in zip(paths, RECORDS, strict=True)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    lines, expected_lines = paths[1].read_bytes().splitlines(keepends=True), set(map(b"".join, RECORDS))
    torn_count = sum(line not in expected_lines for line in lines)
    return Result(torn_count == 0, f"{torn_count} of {len(lines)} records are torn")


run_case(check_records)
