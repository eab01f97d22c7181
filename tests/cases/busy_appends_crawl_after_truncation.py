#!/usr/bin/env python3
"""Two loggers of one mount append lines without a pause (O_WRONLY | O_APPEND), and three processes of that mount poll the log. A second mount
truncates it once. Control: no truncation.
Right outcome: from 2 s after the truncation, the loggers append at least a quarter as fast as before."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

WRITER_COUNT = int(os.environ.get("WRITER_COUNT", "2"))
READER_COUNT = int(os.environ.get("READER_COUNT", "3"))


def append_lines(path: Path, counts, index: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"x" * 99 + b"\n")
        counts[index] += 1


def poll_log(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.pread(descriptor, 4096, 0)
        time.sleep(0.01)


def check_rate(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first_path, second_path = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    first_path.write_bytes(b"old\n" * 250_000)
    counts, rates = PROCESS_CONTEXT.RawArray("l", WRITER_COUNT), []
    for index in range(WRITER_COUNT):
        PROCESS_CONTEXT.Process(target=append_lines, args=(first_path, counts, index)).start()
    for _ in range(READER_COUNT):
        PROCESS_CONTEXT.Process(target=poll_log, args=(first_path,)).start()
    for second in range(22):
        if second == 2 and not IS_CONTROL:
            os.truncate(second_path, 0)
        count = sum(counts)
        time.sleep(1)
        rates.append(sum(counts) - count)
    return Result(min(rates[4:]) > rates[1] / 4, f"appends/s: {rates}")


run_case(check_rate)
