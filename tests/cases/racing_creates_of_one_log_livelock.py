#!/usr/bin/env python3
"""One job on each of 32 mounts creates or opens the same new log at the same moment, touches it and appends a line.
That is repeated with new names for up to 60 s, without a fault. Control: each log exists before the jobs open it.
Right outcome: no call fails, and each `open` takes under 3 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

MOUNT_COUNT = int(os.environ.get("MOUNT_COUNT", "32"))
RACE_SECONDS = 60
MAX_OPEN_SECONDS = 3


def open_logs(directory: Path, barrier, results) -> None:
    for index in range(1 << 30):
        barrier.wait()
        start, open_end, error_text = time.monotonic(), None, None
        try:
            with (directory / f"log-{index}").open("a") as log:
                open_end = time.monotonic()
                os.utime(log.fileno())
                log.write("line\n")
                os.utime(log.fileno())
        except OSError as error:
            error_text = error.strerror
        results.put(((open_end or time.monotonic()) - start, error_text))


def check_opens(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 1 --mounts {MOUNT_COUNT} --shards 2 --wan none")
    barrier, results = PROCESS_CONTEXT.Barrier(MOUNT_COUNT + 1), PROCESS_CONTEXT.SimpleQueue()
    for index in range(MOUNT_COUNT):
        PROCESS_CONTEXT.Process(target=open_logs, args=(cluster.get_mount("austin", index), barrier, results)).start()
    deadline, round_count, max_seconds, errors = time.monotonic() + RACE_SECONDS, 0, 0.0, []
    while time.monotonic() < deadline and max_seconds < MAX_OPEN_SECONDS and not errors:
        if IS_CONTROL:
            (cluster.get_mount("austin") / f"log-{round_count}").touch()
        barrier.wait()
        outcomes = [results.get() for _ in range(MOUNT_COUNT)]
        max_seconds = max(max_seconds, *(seconds for seconds, _ in outcomes))
        errors, round_count = [text for _, text in outcomes if text], round_count + 1
    return Result(
        max_seconds < MAX_OPEN_SECONDS and not errors,
        f"the slowest open of {round_count} rounds took {max_seconds:.1f} s; {len(errors)} failed: {set(errors)}",
    )


run_case(check_opens)
