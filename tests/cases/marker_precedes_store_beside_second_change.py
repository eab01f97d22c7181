#!/usr/bin/env python3
"""In each round, a worker stores the number of the round to a mapping of `data`, and then writes it to `marker`. An unrelated process,
which never opens `marker`, then truncates the unmapped end of `data`, or appends to `data` (O_WRONLY) and reads it.
Control: it calls mkdir instead. Right outcome: no other site shows a marker that is newer than the store."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

ROUND_COUNT = 4


def list_remote_states(cluster: Cluster, change: str) -> list[tuple[int, int]]:
    directory, remote = (cluster.get_mount(site) / change for site in ("austin", "munich"))
    directory.mkdir()
    (directory / "data").write_bytes(bytes(20_000))
    (directory / "marker").write_bytes(bytes(1))
    worker_barrier, other_barrier = (PROCESS_CONTEXT.Barrier(2, timeout=30) for _ in range(2))

    def write_files() -> None:
        mapping, marker = mmap.mmap(os.open(directory / "data", os.O_RDWR), 1), os.open(directory / "marker", os.O_WRONLY)
        worker_barrier.wait()
        for number in range(1, ROUND_COUNT + 1):
            worker_barrier.wait()
            mapping[0] = number
            os.pwrite(marker, bytes([number]), 0)
            worker_barrier.wait()
        time.sleep(200)

    def change_data() -> None:
        reader, writer = os.open(directory / "data", os.O_RDONLY), os.open(directory / "data", os.O_WRONLY | os.O_APPEND)
        other_barrier.wait()
        for number in range(1, ROUND_COUNT + 1):
            other_barrier.wait()
            if IS_CONTROL:
                (directory / str(number)).mkdir()
            elif change == "truncate":
                os.ftruncate(writer, 20_000 - 1000 * number)
            else:
                os.write(writer, b"line\n")
                os.pread(reader, 100, 20_000)
            other_barrier.wait()
        time.sleep(200)

    processes, states = [PROCESS_CONTEXT.Process(target=target) for target in (write_files, change_data)], []
    for process, barrier in zip(processes, (worker_barrier, other_barrier)):
        process.start()
        barrier.wait()
    for _ in range(ROUND_COUNT):
        for barrier in worker_barrier, worker_barrier, other_barrier, other_barrier:
            barrier.wait()
        time.sleep(0.7)
        states.append(((remote / "marker").read_bytes()[0], (remote / "data").read_bytes()[0]))
    for process in processes:
        process.kill()
        process.join()
    return states


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 20")
    states = {change: list_remote_states(cluster, change) for change in ("truncate", "append")}
    is_ordered = all(marker <= store for pairs in states.values() for marker, store in pairs)
    return Result(is_ordered, f"(marker, store) at munich after each round: {states}")


run_case(check_order)
