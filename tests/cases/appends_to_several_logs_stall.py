#!/usr/bin/env python3
"""Two mounts of one site each have one appender for each of LOG_COUNT logs. Records have 2,000 bytes. There is no fault. Control: they have 200 bytes.
Right outcome: no append fails or takes 1.5 s."""

import os
import time
from itertools import chain
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

LOG_COUNT, RUN_SECONDS, MAX_LATENCY_SECONDS = int(os.environ.get("LOG_COUNT", 8)), 30, 1.5
RECORD = b"a" * (200 if IS_CONTROL else 2000)


def check_appends(work_directory: Path) -> Result:
    cluster, results = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), PROCESS_CONTEXT.Queue()

    def append_records(path: Path) -> None:
        descriptor, deadline = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT), time.monotonic() + RUN_SECONDS
        latencies, errors = [], []
        while (start_time := time.monotonic()) < deadline:
            try:
                os.write(descriptor, RECORD)
            except OSError as error:
                errors.append(error.errno)
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.005)
        results.put((latencies, errors))

    paths = [cluster.get_mount("austin", index) / f"log-{number}" for number in range(LOG_COUNT) for index in range(2)]
    for path in paths:
        PROCESS_CONTEXT.Process(target=append_records, args=(path,)).start()
    latencies, errors = (list(chain(*lists)) for lists in zip(*(results.get(timeout=100) for _ in paths)))
    slow_count = sum(latency >= MAX_LATENCY_SECONDS for latency in latencies)
    return Result(not errors and not slow_count, f"{len(latencies)} appends, {slow_count=}, the longest of {max(latencies):.1f} s, {len(errors)} errors {set(errors)}")


run_case(check_appends)
