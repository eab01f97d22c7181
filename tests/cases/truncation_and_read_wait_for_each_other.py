#!/usr/bin/env python3
"""One mount. A process appends through O_WRONLY | O_APPEND and then truncates the log, while three others read it.
TRUNCATION=descriptor uses ftruncate. Control: no readers. Right outcome: no truncation takes 0.9 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 20
SLOW_SECONDS = 0.9
READER_COUNT = 0 if IS_CONTROL else int(os.environ.get("READER_COUNT", "3"))
KEPT_BYTES = int(os.environ.get("KEPT_BYTES", "5000"))
TRUNCATION = os.environ.get("TRUNCATION", "path")


def read_log(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.pread(descriptor, 1 << 20, 0)


def check_truncations(work_directory: Path) -> Result:
    path = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin") / "log"
    logger = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    for _ in range(READER_COUNT):
        PROCESS_CONTEXT.Process(target=read_log, args=(path,)).start()
    deadline, durations = time.monotonic() + DURATION_SECONDS, []
    while time.monotonic() < deadline:
        os.write(logger, b"x" * 10000)
        start = time.monotonic()
        os.truncate(path if TRUNCATION == "path" else logger, KEPT_BYTES)
        durations.append(time.monotonic() - start)
    slow_count = sum(seconds > SLOW_SECONDS for seconds in durations)
    return Result(not slow_count, f"{slow_count} of {len(durations)} were slow, at most {max(durations):.2f} s")


run_case(check_truncations)
