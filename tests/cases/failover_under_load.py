#!/usr/bin/env python3
"""On two processors, 384 processes create, rename and delete files and directories at two sites. Each node of austin is
paused in turn. Control: no node is paused. Right outcome: no system call at austin takes over 2 s."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

PROCESS_COUNT = 384
PHASE_SECONDS = 5
LIMIT_SECONDS = 2


def run_writer(directory: Path) -> float:
    """Returns the duration of the longest call."""
    deadline, longest = time.monotonic() + 7 * PHASE_SECONDS, 0.0
    source, target = directory / "file", directory.with_suffix(".file")
    while time.monotonic() < deadline:
        for call in directory.mkdir, lambda: os.mknod(source), lambda: source.rename(target), target.unlink, directory.rmdir:
            start = time.monotonic()
            call()
            longest = max(longest, time.monotonic() - start)
    return longest


def check_failover(work_directory: Path) -> Result:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    cluster = Cluster(work_directory, "--sites 2")
    sites = ["austin", "munich"] * (PROCESS_COUNT // 2)
    parents = [cluster.get_mount(site) / str(index) for index, site in enumerate(sites)]
    for parent in parents:
        parent.mkdir()
    with PROCESS_CONTEXT.Pool(PROCESS_COUNT) as pool:
        durations = pool.map_async(run_writer, [parent / "child" for parent in parents], chunksize=1)
        for name, pid in cluster.get_node_pids().items():
            for signal_number in [signal.SIGSTOP, signal.SIGCONT] * (name.startswith("austin-") and not IS_CONTROL):
                time.sleep(PHASE_SECONDS)
                os.kill(pid, signal_number)
        longest = max(durations.get()[::2])
    return Result(longest <= LIMIT_SECONDS, f"the longest call took {longest:.2f} s")


run_case(check_failover)
