#!/usr/bin/env python3
"""A job holds an exclusive flock and reads a counter. A nested helper calls flock(LOCK_EX) again on that descriptor,
which has no effect on Linux, while all nodes are paused for 13 s. 64 jobs on two mounts wait for the lock. Each job
increments the counter. Control: no second flock call. Right outcome: the counter is 65."""

import fcntl
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

# Above the call timeout of 12 s, and over before the lock lease of 15 s.
PAUSE_SECONDS = 12.8
WAITER_COUNT = 64


def increment_counter(mount: Path) -> None:
    time.sleep(0.7)
    with (mount / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        (mount / "counter").write_text(str(int((mount / "counter").read_text()) + 1))


def pause_nodes(pids: list[int]) -> None:
    time.sleep(1)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def check_counter(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (mount / "lock").touch()
    (mount / "counter").write_text("0")
    waiter_mounts = [mount, other_mount] * (WAITER_COUNT // 2)
    waiters = [PROCESS_CONTEXT.Process(target=increment_counter, args=(each,)) for each in waiter_mounts]
    for waiter in waiters:
        waiter.start()
    PROCESS_CONTEXT.Process(target=pause_nodes, args=(list(cluster.get_node_pids().values()),)).start()
    with (mount / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with (mount / "counter").open() as counter:
            value = int(counter.read())
            time.sleep(1.4)
            if not IS_CONTROL:
                fcntl.flock(lock, fcntl.LOCK_EX)
            else:
                time.sleep(PAUSE_SECONDS)
        (mount / "counter").write_text(str(value + 1))
    for waiter in waiters:
        waiter.join()
    assert all(waiter.exitcode == 0 for waiter in waiters)
    value = int((mount / "counter").read_text())
    return Result(value == WAITER_COUNT + 1, f"counter={value}, expected {WAITER_COUNT + 1}")


run_case(check_counter)
