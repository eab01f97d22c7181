#!/usr/bin/env python3
"""Four jobs a second open their existing log with O_TRUNC, and write nothing for 1 s. Another user of the mount creates
directories. Control: the logs are new files. Right outcome: that user's median mkdir takes under 100 ms."""

import os
import statistics
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

JOB_COUNT = 20


def check_latency(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    (mount / "home").mkdir()
    os.chown(mount / "home", 1000, 1000)
    for index in range(0 if IS_CONTROL else JOB_COUNT):
        (mount / f"log-{index}").write_bytes(b"last run\n")

    def run_job(index: int) -> None:
        time.sleep(index / 4)
        with (mount / f"log-{index}").open("wb"):
            time.sleep(1)

    for index in range(JOB_COUNT):
        PROCESS_CONTEXT.Process(target=run_job, args=(index,)).start()
    os.setuid(1000)
    time.sleep(0.5)
    durations: list[float] = []
    while sum(durations) < 4:
        start_time = time.monotonic()
        (mount / "home" / str(len(durations))).mkdir()
        durations.append(time.monotonic() - start_time)
    median = statistics.median(durations)
    return Result(median < 0.1, f"{len(durations)} calls in 4 s, {median=:.3f} s")


run_case(check_latency, needs_root=True)
