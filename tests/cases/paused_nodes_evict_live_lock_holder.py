#!/usr/bin/env python3
"""A job holds exclusive flocks, and jobs on another mount wait for them. All nodes are paused for 16 s, up to three
times. The holder's mount runs throughout. Control: pauses of 8 s. Right outcome: no waiter gets a lock."""

import fcntl
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

PAUSE_SECONDS = 8 if IS_CONTROL else 16
PAUSE_COUNT = 3
LOCK_COUNT = 32


def take_lock(path: Path) -> None:
    fcntl.flock(os.open(path, os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)


def check_locks(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 6 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    waiters = []
    for name in map(str, range(LOCK_COUNT)):
        (mount / name).mkdir()
        take_lock(mount / name / "lock")
        waiters.append(PROCESS_CONTEXT.Process(target=take_lock, args=(other_mount / name / "lock",)))
        waiters[-1].start()
    time.sleep(1)
    node_pids = cluster.get_node_pids().values()
    for index in range(PAUSE_COUNT):
        for signal_number, delay in (signal.SIGSTOP, PAUSE_SECONDS), (signal.SIGCONT, 4):
            for pid in node_pids:
                os.kill(pid, signal_number)
            time.sleep(delay)
        if taken_count := sum(waiter.exitcode == 0 for waiter in waiters):
            return Result(False, f"after pause {index}, waiters took {taken_count} of {LOCK_COUNT} held locks")
    return Result(True, f"no waiter took a held lock after {PAUSE_COUNT} pauses")


run_case(check_locks)
