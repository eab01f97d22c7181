#!/usr/bin/env python3
"""A worker stores to a mapping of `data`, and then writes `marker`. An unrelated process of its mount truncates the unmapped end
of `data`: either before the marker is closed, or during all of that, which a pause of the nodes ensures. Control: no truncation.
Right outcome: another site that shows the marker shows the stores too."""

import mmap
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case


def signal_nodes(cluster: Cluster, signal_number: int) -> None:
    for pid in cluster.get_node_pids().values():
        os.kill(pid, signal_number)


def read_remote_files(cluster: Cluster, name: str) -> tuple[bytes, bytes]:
    directory, remote = (cluster.get_mount(site) / name for site in ("austin", "munich"))
    directory.mkdir()
    (directory / "data").write_bytes(b"old" + bytes(16384))
    (directory / "marker").write_bytes(b"none")
    worker_barrier, truncator_barrier = (PROCESS_CONTEXT.Barrier(2, timeout=30) for _ in range(2))

    def write_files() -> None:
        mapping = mmap.mmap(os.open(directory / "data", os.O_RDWR), 3)
        marker = os.open(directory / "marker", os.O_WRONLY)
        assert mapping[:] == b"old"
        worker_barrier.wait()
        worker_barrier.wait()
        mapping[:] = b"new"
        os.write(marker, b"done")
        if name == "during":
            os.close(marker)
        worker_barrier.wait()
        time.sleep(200)

    def truncate_file() -> None:
        descriptor = os.open(directory / "data", os.O_WRONLY)
        truncator_barrier.wait()
        truncator_barrier.wait()
        if not IS_CONTROL:
            os.ftruncate(descriptor, 8192)
        truncator_barrier.wait()
        time.sleep(200)

    processes = [PROCESS_CONTEXT.Process(target=target) for target in (truncate_file, write_files)]
    for process, barrier in zip(processes, (truncator_barrier, worker_barrier)):
        process.start()
        barrier.wait()
    if name == "during":
        signal_nodes(cluster, signal.SIGSTOP)
        for barrier in truncator_barrier, worker_barrier:
            barrier.wait()
            time.sleep(0.3)
        signal_nodes(cluster, signal.SIGCONT)
        worker_barrier.wait()
    else:
        for barrier in worker_barrier, worker_barrier, truncator_barrier:
            barrier.wait()
    truncator_barrier.wait()
    cluster.sync_sites()
    contents = (remote / "marker").read_bytes(), (remote / "data").read_bytes()[:3]
    for process in processes:
        process.kill()
        process.join()
    return contents


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    contents = {name: read_remote_files(cluster, name) for name in ("before-close", "during")}
    is_ordered = contents["during"] == (b"done", b"new") and contents["before-close"] != (b"done", b"old")
    return Result(is_ordered, f"marker and data by the time of the truncation: {contents}")


run_case(check_order)
