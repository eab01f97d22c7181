#!/usr/bin/env python3
"""Two unrelated processes each update the mapped header of their own file, and append records to it. Each file has a follower.
Control: the headers are not mapped.
Right outcome: no append, and no mkdir of a third process, takes over 2 s."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 15


def append_records(path: Path) -> None:
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    header = bytearray(8) if IS_CONTROL else mmap.mmap(descriptor, 8)
    while True:
        header[:] = os.urandom(8)
        os.write(descriptor, b"record\n")
        time.sleep(0.001)


def follow_file(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.read(descriptor, 1 << 20)
        time.sleep(0.005)


def check_latency(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    for name in "xy":
        (mount / name).write_bytes(bytes(8))
        for target in append_records, follow_file:
            PROCESS_CONTEXT.Process(target=target, args=(mount / name,)).start()
    deadline, latencies = time.monotonic() + DURATION_SECONDS, []
    while (start := time.monotonic()) < deadline:
        (mount / str(len(latencies))).mkdir()
        latencies.append(time.monotonic() - start)
        time.sleep(0.05)
    return Result(max(latencies) < 2, f"{len(latencies)} mkdir calls, the slowest in {max(latencies):.2f} s")


run_case(check_latency)
