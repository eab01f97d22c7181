#!/usr/bin/env python3
"""A program has a log open for appending when its mount is stopped by SIGTERM, as at the shutdown of its host. After the mount
has exited, another mount appends to the log.
Right outcome: both lines are saved, and the append takes under 4 s. Only a silent holder may delay it by its lease of 10 s."""

import contextlib
import os
import signal
import time
from pathlib import Path

from common import Cluster, Result, find_processes, run_case, wait_until

MAX_APPEND_SECONDS = 4


def check_append(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, b"first\n")
    (pid,) = (pid for pid, arguments in find_processes(work_directory).items() if str(paths[0].parent) in arguments)
    os.kill(pid, signal.SIGTERM)
    if not wait_until(lambda: pid not in find_processes(work_directory), 30):
        return Result(False, "the mount still runs 30 s after SIGTERM")
    with contextlib.suppress(OSError):
        os.close(descriptor)
    start_time = time.monotonic()
    with open(paths[1], "ab") as log:
        log.write(b"second\n")
    seconds, content = time.monotonic() - start_time, paths[1].read_bytes()
    is_passed = seconds < MAX_APPEND_SECONDS and content == b"first\nsecond\n"
    return Result(is_passed, f"the append took {seconds:.1f} s, and the log is {content!r}")


run_case(check_append)
