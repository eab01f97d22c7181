#!/usr/bin/env python3
"""Workers of one mount each read a journal (O_RDONLY) and append a line to it (O_WRONLY | O_APPEND). A second mount truncates
it once. Control: no truncation.
Right outcome: from 2 s after the truncation, they append at least a quarter as fast as before, and no call takes 2 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

WORKER_COUNT = int(os.environ.get("WORKER_COUNT", "12"))


def append_lines(path: Path, counts, latencies, index: int) -> None:
    reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.pread(reader, 4096, 0)
        start = time.monotonic()
        os.write(writer, b"x" * 99 + b"\n")
        counts[index] += 1
        latencies[index] = max(latencies[index], time.monotonic() - start)
        time.sleep(0.01)


def check_rate(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first_path, second_path = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    first_path.write_bytes(b"old\n" * 250_000)
    counts, latencies = [PROCESS_CONTEXT.RawArray(code, WORKER_COUNT) for code in "ld"]
    for index in range(WORKER_COUNT):
        PROCESS_CONTEXT.Process(target=append_lines, args=(first_path, counts, latencies, index)).start()
    rates = []
    for second in range(14):
        if second == 2 and not IS_CONTROL:
            os.truncate(second_path, 0)
        count = sum(counts)
        time.sleep(1)
        rates.append(sum(counts) - count)
    summary = f"appends/s: {rates}, slowest {max(latencies):.2f} s"
    return Result(min(rates[4:]) > rates[1] / 4 and max(latencies) < 2, summary)


run_case(check_rate)
