#!/usr/bin/env python3
"""In each round, a worker stores the number of the round to a mapping of `data`, and then to one of `marker`. An unrelated process calls
fsync on `marker`. Control: the worker writes the marker with pwrite. Right outcome: no other site shows a marker that is newer than the store."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

ROUND_COUNT = 4


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in "data", "marker":
        (austin / name).write_bytes(bytes(1))
    worker_barrier, other_barrier = (PROCESS_CONTEXT.Barrier(2, timeout=30) for _ in range(2))

    def store_numbers() -> None:
        descriptors = [os.open(austin / name, os.O_RDWR) for name in ("data", "marker")]
        data, marker = (mmap.mmap(descriptor, 1) for descriptor in descriptors)
        for number in range(1, ROUND_COUNT + 1):
            worker_barrier.wait()
            data[0] = number
            if IS_CONTROL:
                os.pwrite(descriptors[1], bytes([number]), 0)
            else:
                marker[0] = number
            worker_barrier.wait()
        time.sleep(200)

    def sync_marker() -> None:
        descriptor = os.open(austin / "marker", os.O_WRONLY)
        for _ in range(ROUND_COUNT):
            other_barrier.wait()
            os.fsync(descriptor)
            other_barrier.wait()
        time.sleep(200)

    for target in store_numbers, sync_marker:
        PROCESS_CONTEXT.Process(target=target).start()
    states = []
    for _ in range(ROUND_COUNT):
        for barrier in worker_barrier, worker_barrier, other_barrier, other_barrier:
            barrier.wait()
        cluster.sync_sites()
        states.append(((munich / "marker").read_bytes()[0], (munich / "data").read_bytes()[0]))
    return Result(all(marker <= store for marker, store in states), f"(marker, store) at munich after each round: {states}")


run_case(check_order)
