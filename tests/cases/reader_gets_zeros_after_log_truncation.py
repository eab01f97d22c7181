#!/usr/bin/env python3
"""One process appends lines to a log, and another on the same mount reads it. A second mount truncates the log repeatedly,
like logrotate's copytruncate. Control: no truncation. Right outcome: no read returns a zero byte, which nobody has written."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 5
LINE = b"x" * 299 + b"\n"


def append_lines(path: Path, deadline: float) -> None:
    while time.monotonic() < deadline:
        with path.open("ab", buffering=0) as file:
            file.write(LINE)


def truncate_log(path: Path, deadline: float) -> None:
    while not IS_CONTROL and time.monotonic() < deadline:
        os.truncate(path, 0)
        time.sleep(0.01)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first_path, second_path = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    first_path.touch()
    deadline = time.monotonic() + DURATION_SECONDS
    PROCESS_CONTEXT.Process(target=append_lines, args=(first_path, deadline)).start()
    PROCESS_CONTEXT.Process(target=truncate_log, args=(second_path, deadline)).start()
    read_count = wrong_count = 0
    while time.monotonic() < deadline:
        with first_path.open("rb", buffering=0) as file:
            wrong_count += 0 in file.read(MIB)
        read_count += 1
    return Result(wrong_count == 0, f"{wrong_count} of {read_count} reads returned zero bytes")


run_case(check_reads)
