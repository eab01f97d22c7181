#!/usr/bin/env python3
"""Austin saves a file in a loop. At munich, one mount edits it through a long-lived `O_RDWR` handle, and another opens it
again and again, for editing and for reading. There is no fault. Control: a local directory.
Right outcome: no iteration at munich takes 4 s. The leader waits 5 s for a flush, so a call that needs that timeout exceeds it."""

import os
import time
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

RUN_SECONDS = 20
MAX_ITERATION_SECONDS = 4


def measure_iterations(path: Path, mode: str, keeps_handle: bool) -> float:
    """Returns the seconds of the slowest iteration."""
    deadline, max_seconds = time.monotonic() + RUN_SECONDS, 0.0
    descriptor = os.open(path, os.O_RDWR if "r" in mode else os.O_WRONLY) if keeps_handle else None
    while (start_time := time.monotonic()) < deadline:
        if descriptor is None:
            with open(path, mode, buffering=0) as file:
                file.read()
                if file.writable():
                    file.write(os.urandom(10))
        else:
            if "r" in mode:
                os.pread(descriptor, 100, 0)
            os.pwrite(descriptor, os.urandom(10), 5)
            os.fsync(descriptor)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return round(max_seconds, 1)


def check_latency(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    remote_path = cluster.get_mount("austin") / "data"
    paths = [cluster.get_mount("munich", index) / "data" for index in range(2)]
    remote_path.write_bytes(b"x" * 5000)
    cluster.sync_sites()
    workloads = [
        (remote_path, "wb", True),
        (paths[0], "r+b", True),
        (paths[1], "r+b", False),
        (paths[1], "rb", False),
    ]
    with PROCESS_CONTEXT.Pool(len(workloads)) as pool:
        seconds = pool.starmap(measure_iterations, workloads, 1)[1:]
    return Result(max(seconds) < MAX_ITERATION_SECONDS, f"the slowest iterations at munich took {seconds} s")


run_case(check_latency)
