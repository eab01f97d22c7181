#!/usr/bin/env python3
"""A build writes 20,000 files into one directory. Another process asks 1,000 times whether that directory is empty: it
opens it, reads one entry and closes it, as `find DIR -mindepth 1 -print -quit` does.
Control: the process reads each listing to its end.
Right outcome: no listing is open at the end, so the nodes' resident memory has grown by less than 500 MiB."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

FILE_COUNT = 20_000
LISTING_COUNT = 1000
MAX_GROWTH_BYTES = 500 * MIB


def get_resident_bytes(cluster: Cluster) -> int:
    page_counts = (int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in cluster.get_node_pids().values())
    return sum(page_counts) * os.sysconf("SC_PAGE_SIZE")


def check_memory(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1")
    directory = cluster.get_mount("austin") / "build"
    directory.mkdir()
    for index in range(FILE_COUNT):
        os.mknod(directory / f"regression_testbench_seed_{index:08}.log")

    initial_bytes, start_time = get_resident_bytes(cluster), time.monotonic()
    for _ in range(LISTING_COUNT):
        with os.scandir(directory) as entries:
            if IS_CONTROL:
                list(entries)
            else:
                next(entries)
    duration = time.monotonic() - start_time
    time.sleep(3)
    final_bytes = get_resident_bytes(cluster)
    return Result(
        final_bytes - initial_bytes < MAX_GROWTH_BYTES,
        f"{LISTING_COUNT} closed listings in {duration:.0f} s took the 3 nodes from {initial_bytes // MIB} MiB "
        f"to {final_bytes // MIB} MiB",
    )


run_case(check_memory)
