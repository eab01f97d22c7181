#!/usr/bin/env python3
"""A process maps a counter, and changes it only under `flock`. Its mount is paused while the nodes restart, and a second mount maps it too.
Both then increment the counter in turn. The first also holds a lock on another mapped file throughout. Control: no restart.
Right outcome: the counter has each increment. A store to the other file succeeds, and the second mount's mapping shows it.
If the pause has outlasted the lease of that lock, the store can instead fail without effect."""

import fcntl
import mmap
import os
import signal
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

ROUND_COUNT = 20
LOCK_LEASE_SECONDS = 15


def map_file(path: Path) -> tuple[int, mmap.mmap]:
    descriptor = os.open(path, os.O_RDWR)
    return descriptor, mmap.mmap(descriptor, 1)


def increment_counter(descriptor: int, mapping: mmap.mmap) -> None:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping[0] += 1
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def store_byte(mapping: mmap.mmap) -> None:
    mapping[0] = 2
    mapping.flush()


def restart_nodes(cluster: Cluster, is_paused: Event) -> None:
    is_paused.wait()
    for name in cluster.get_node_pids():
        cluster.stop_node(name)
        cluster.run_dev("node start", name)
    time.sleep(5)


def check_counter(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    for name in "counter", "held":
        (mount / name).write_bytes(b"\0")
    # A later child process would inherit the descriptors of the paused mount, and block in their close.
    is_paused = PROCESS_CONTEXT.Event()
    restarter = PROCESS_CONTEXT.Process(target=restart_nodes, args=(cluster, is_paused))
    restarter.start()
    first, held = map_file(mount / "counter"), map_file(mount / "held")
    fcntl.flock(held[0], fcntl.LOCK_EX)
    increment_counter(*first)
    time.sleep(3)
    (mount_pid,) = find_processes(mount)
    start_time = time.monotonic()
    if not IS_CONTROL:
        os.kill(mount_pid, signal.SIGSTOP)
        is_paused.set()
        restarter.join()
    second, other_held = map_file(other_mount / "counter"), map_file(other_mount / "held")
    pause_seconds = time.monotonic() - start_time
    os.kill(mount_pid, signal.SIGCONT)
    for _ in range(ROUND_COUNT):
        increment_counter(*first)
        increment_counter(*second)
        time.sleep(0.1)
    writer = PROCESS_CONTEXT.Process(target=store_byte, args=(held[1],))
    writer.start()
    writer.join()
    count, is_fenced = (other_mount / "counter").read_bytes()[0], writer.exitcode != 0
    held_byte = other_held[1][0]
    is_store_right = held_byte == 0 and pause_seconds > LOCK_LEASE_SECONDS if is_fenced else held_byte == 2
    return Result(count == 2 * ROUND_COUNT + 1 and is_store_right, f"{count=} {is_fenced=} {held_byte=} {pause_seconds=:.1f}")


run_case(check_counter)
