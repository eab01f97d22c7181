#!/usr/bin/env python3
"""Eight processes of one mount each map a file, store to it and unmap it, every 0.2 s. A second mount keeps reading those files.
Control: they call `pwrite`. Right outcome: no `open` and read takes 1 s."""

import itertools
import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FILE_COUNT = 8
DURATION_SECONDS = 15
MAX_LATENCY_SECONDS = 1


def edit_repeatedly(path: Path) -> None:
    for value in itertools.cycle(range(256)):
        with path.open("r+b") as file:
            if IS_CONTROL:
                os.pwrite(file.fileno(), bytes([value]), 0)
            else:
                with mmap.mmap(file.fileno(), 0) as mapping:
                    mapping[0] = value
        time.sleep(0.2)


def check_latency(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    names, writers, latencies = list(map(str, range(FILE_COUNT))), [], []
    for name in names:
        (first / name).write_bytes(bytes(100))
        writers.append(PROCESS_CONTEXT.Process(target=edit_repeatedly, args=(first / name,)))
        writers[-1].start()
    deadline = time.monotonic() + DURATION_SECONDS
    for name in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(names)):
        start_time = time.monotonic()
        (second / name).read_bytes()
        latencies.append(time.monotonic() - start_time)
    assert all(writer.is_alive() for writer in writers), "a writer has failed"
    return Result(max(latencies) < MAX_LATENCY_SECONDS, f"the slowest of {len(latencies)} reads took {max(latencies):.2f} s")


run_case(check_latency)
