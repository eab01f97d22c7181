#!/usr/bin/env python3
"""A logger keeps a log open with O_WRONLY | O_APPEND, and another process of its mount reads it. A second mount truncates the
log repeatedly, like logrotate's copytruncate. Control: no truncation. Right outcome: no read returns a zero byte."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 8
LINE = b"x" * 299 + b"\n"


def append_lines(path: Path) -> None:
    with path.open(os.environ.get("LOG_MODE", "ab"), buffering=0) as file:
        while True:
            file.write(LINE)


def truncate_log(path: Path) -> None:
    while not IS_CONTROL:
        time.sleep(0.2)
        os.truncate(path, 0)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first_path, second_path = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    first_path.touch()
    PROCESS_CONTEXT.Process(target=append_lines, args=(first_path,)).start()
    PROCESS_CONTEXT.Process(target=truncate_log, args=(second_path,)).start()
    deadline, read_count, wrong_count = time.monotonic() + DURATION_SECONDS, 0, 0
    while time.monotonic() < deadline:
        with first_path.open("rb", buffering=0) as file:
            wrong_count += 0 in file.read(MIB)
        read_count += 1
    return Result(wrong_count == 0, f"{wrong_count} of {read_count} reads returned zero bytes")


run_case(check_reads)
