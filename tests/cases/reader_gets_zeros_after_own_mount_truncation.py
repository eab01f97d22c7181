#!/usr/bin/env python3
"""One mount. A logger appends through O_RDWR | O_APPEND, a second process reads the log, and a third truncates it every 0.2 s.
Control: a local directory. Right outcome: no read fails, or returns a zero byte."""

import os
import time
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

DURATION_SECONDS = 12
ACCESS_MODE = getattr(os, os.environ.get("ACCESS_MODE", "O_RDWR"))
TRUNCATION = os.environ.get("TRUNCATION", "path")


def append_lines(path: Path) -> None:
    descriptor = os.open(path, ACCESS_MODE | os.O_APPEND)
    while True:
        os.write(descriptor, b"x" * 299 + b"\n")
        time.sleep(float(os.environ.get("APPEND_DELAY", "0")))


def truncate_log(path: Path) -> None:
    while True:
        time.sleep(0.2)
        if TRUNCATION == "path":
            os.truncate(path, 0)
        else:
            descriptor = os.open(path, os.O_WRONLY | (os.O_TRUNC if TRUNCATION == "open" else 0))
            if TRUNCATION == "descriptor":
                os.ftruncate(descriptor, 0)
            os.close(descriptor)


def check_reads(work_directory: Path) -> Result:
    path = start_cluster_or_control(work_directory, "--sites 1 --shards 2").get_mount("austin") / "log"
    path.touch()
    PROCESS_CONTEXT.Process(target=append_lines, args=(path,)).start()
    PROCESS_CONTEXT.Process(target=truncate_log, args=(path,)).start()
    descriptor, deadline = os.open(path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS
    read_count, error_count, wrong_reads = 0, 0, []
    while time.monotonic() < deadline:
        read_count += 1
        try:
            data = os.pread(descriptor, 1 << 20, 0)
        except OSError:
            error_count += 1
            continue
        if 0 in data:
            wrong_reads.append((len(data), data.index(0), data.count(0)))
    summary = f"{read_count=}, {error_count=}, wrong_count={len(wrong_reads)}, (length, first zero, zero count): {wrong_reads[:5]}"
    return Result(not error_count and not wrong_reads, summary)


run_case(check_reads)
