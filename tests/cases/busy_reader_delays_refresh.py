#!/usr/bin/env python3
"""A process reads a few bytes of a 1 GiB file and then computes. Another mount overwrites one byte, and a second process of the
first mount calls stat, or takes a lock. Control: the reader sleeps instead of computing.
Right outcome: no call takes 1.5 s, because no read is running."""

import fcntl
import os
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case


def read_and_compute(path: Path, has_read: Event) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.read(descriptor, 100)
    has_read.set()
    while True:
        if IS_CONTROL:
            time.sleep(1)


def check_latency(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "data" for index in range(2))
    other_path.touch()
    os.truncate(other_path, 1024 * MIB)
    writer, locker, latencies = os.open(other_path, os.O_WRONLY), os.open(path, os.O_RDONLY), []
    for index in range(4):
        has_read = PROCESS_CONTEXT.Event()
        reader = PROCESS_CONTEXT.Process(target=read_and_compute, args=(path, has_read))
        reader.start()
        has_read.wait()
        os.pwrite(writer, bytes([index + 1]), 0)
        os.fsync(writer)
        start = time.monotonic()
        fcntl.flock(locker, fcntl.LOCK_SH) if index % 2 else path.stat()
        latencies.append(round(time.monotonic() - start, 2))
        fcntl.flock(locker, fcntl.LOCK_UN)
        reader.kill()
        reader.join()
    return Result(max(latencies) < 1.5, f"{latencies=}")


run_case(check_latency)
