#!/usr/bin/env python3
"""One process appends records of 2,048 bytes with O_DSYNC, and another on the same mount follows the file, like `tail -f`.
Control: no reader. Right outcome: no append takes 1.9 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 3
MAX_LATENCY_SECONDS = 1.9
# Every second record ends at a page boundary.
RECORD = b"x" * 2047 + b"\n"


def follow_file(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.read(descriptor, MIB)


def check_latency(work_directory: Path) -> Result:
    path = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin") / "log"
    path.touch()
    if not IS_CONTROL:
        PROCESS_CONTEXT.Process(target=follow_file, args=(path,)).start()
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
    deadline, max_latency, append_count = time.monotonic() + DURATION_SECONDS, 0.0, 0
    while (start_time := time.monotonic()) < deadline and max_latency < MAX_LATENCY_SECONDS:
        os.write(descriptor, RECORD)
        max_latency = max(max_latency, time.monotonic() - start_time)
        append_count += 1
    return Result(max_latency < MAX_LATENCY_SECONDS, f"the slowest of {append_count} appends took {max_latency:.2f} s")


run_case(check_latency)
