#!/usr/bin/env python3
"""A process has appended one line through O_RDWR | O_APPEND, and is idle. On its mount, one process reads the file and another
calls lseek(SEEK_END). A second mount rewrites the file repeatedly. Control: the idle handle is O_WRONLY | O_APPEND.
Right outcome: each read has only pages and a length of the versions that it overlaps, and no call fails or takes 0.9 s."""

import os
import time
from collections import Counter
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case
from rewrites import Rewrites

DURATION_SECONDS = 15
SLOW_SECONDS = 0.9
REWRITES = Rewrites([30000, 20000, 10000])


def seek_end(descriptor: int) -> str:
    os.lseek(descriptor, 0, os.SEEK_END)
    return "right"


def read_version(descriptor: int) -> str:
    outcome = REWRITES.classify_read(descriptor)
    return "right" if outcome in ("whole", "overlapping") else outcome


def repeat_call(call, path: Path, results) -> None:
    descriptor, deadline, counts, max_seconds = os.open(path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS, Counter(), 0.0
    while (start := time.monotonic()) < deadline:
        try:
            counts[call(descriptor)] += 1
        except OSError as error:
            counts[error.strerror] += 1
        seconds = time.monotonic() - start
        max_seconds = max(max_seconds, seconds)
        if seconds > SLOW_SECONDS:
            counts["slow"] += 1
    results.put((call.__name__, dict(counts), round(max_seconds, 2)))


def check_calls(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "file" for index in range(2))
    appender = os.open(path, (os.O_WRONLY if IS_CONTROL else os.O_RDWR) | os.O_APPEND | os.O_CREAT)
    os.write(appender, REWRITES.create_content(0))
    os.fsync(appender)
    results, calls = PROCESS_CONTEXT.Queue(), [read_version] if os.environ.get("NO_SEEK") else [read_version] + [seek_end] * int(os.environ.get("SEEKER_COUNT", "1"))
    PROCESS_CONTEXT.Process(target=REWRITES.rewrite_file, args=(other_path, float(os.environ.get("REWRITE_DELAY", "0")))).start()
    for call in calls:
        PROCESS_CONTEXT.Process(target=repeat_call, args=(call, path, results)).start()
    outcomes = [results.get() for _ in calls]
    return Result(all(set(counts) == {"right"} for _, counts, _ in outcomes), f"(call, counts, max seconds): {outcomes}")


run_case(check_calls)
