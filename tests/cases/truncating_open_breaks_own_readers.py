#!/usr/bin/env python3
"""One mount. A process appends to a log, a second empties it as by `: > log`, and three read it. With
APPEND_FLAG=O_RDWR or O_DSYNC, the appends go through the page cache. Control: ftruncate instead of O_TRUNC.
Right outcome: no read fails, or returns a zero byte (C21, M1)."""

import os
import random
import time
from collections import Counter
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 25
READER_COUNT = int(os.environ.get("READER_COUNT", "3"))
APPEND_FLAG = getattr(os, os.environ.get("APPEND_FLAG", "O_WRONLY"))


def append_lines(path: Path) -> None:
    descriptor = os.open(path, os.O_APPEND | APPEND_FLAG | (0 if APPEND_FLAG == os.O_RDWR else os.O_WRONLY))
    while True:
        os.write(descriptor, b"x" * 2999 + b"\n")


def truncate_log(path: Path) -> None:
    while True:
        time.sleep(random.random() * 0.03)
        descriptor = os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_TRUNC))
        if IS_CONTROL:
            os.ftruncate(descriptor, 0)
        os.close(descriptor)


def read_log(path: Path, results) -> None:
    descriptor, deadline, counts = os.open(path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS, Counter()
    while time.monotonic() < deadline:
        try:
            counts["zeros" if 0 in os.pread(descriptor, 1 << 20, 0) else "right"] += 1
        except OSError as error:
            counts[error.strerror] += 1
    results.put(counts)


def check_reads(work_directory: Path) -> Result:
    path = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin") / "log"
    path.touch()
    results = PROCESS_CONTEXT.Queue()
    PROCESS_CONTEXT.Process(target=append_lines, args=(path,)).start()
    PROCESS_CONTEXT.Process(target=truncate_log, args=(path,)).start()
    for _ in range(READER_COUNT):
        PROCESS_CONTEXT.Process(target=read_log, args=(path, results)).start()
    counts = sum((results.get() for _ in range(READER_COUNT)), Counter())
    return Result(set(counts) == {"right"}, f"{dict(counts)}")


run_case(check_reads)
