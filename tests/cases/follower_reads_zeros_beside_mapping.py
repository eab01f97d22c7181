#!/usr/bin/env python3
"""On one mount, a process appends lines to a log, a second updates a counter in its header through a shared mapping, and a
third follows the log with read. Nothing shortens the file. Control: the counter is written with pwrite.
Right outcome: the follower gets no zero byte, which nobody has written."""

import mmap
import os
import time
from itertools import count
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 30
HEADER = b"0" * 4096
LINE = b"x" * 299 + b"\n"


def append_lines(path: Path) -> None:
    while True:
        with path.open("ab", buffering=0) as file:
            file.write(LINE)


def update_counter(path: Path) -> None:
    for value in count():
        with path.open("rb+", buffering=0) as file:
            if IS_CONTROL:
                os.pwrite(file.fileno(), b"%08d" % value, 0)
            else:
                with mmap.mmap(file.fileno(), len(HEADER)) as mapping:
                    mapping[:8] = b"%08d" % value


def check_reads(work_directory: Path) -> Result:
    path = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin") / "log"
    path.write_bytes(HEADER)
    for target in append_lines, update_counter:
        PROCESS_CONTEXT.Process(target=target, args=(path,)).start()
    descriptor, offset, deadline = os.open(path, os.O_RDONLY), 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        data = os.read(descriptor, MIB)
        if 0 in data:
            later_count = os.pread(descriptor, len(data), offset).count(0)
            return Result(False, f"{data.count(0)} zero bytes at offset={offset}; a second read has {later_count}")
        offset += len(data)
    return Result(True, f"no zero byte among {offset}")


run_case(check_reads)
