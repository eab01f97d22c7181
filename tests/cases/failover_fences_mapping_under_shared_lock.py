#!/usr/bin/env python3
"""`failover_fences_mapping_under_flock`, but each process first reads its mapping under a shared lock that it takes after the failure.
Control: that lock is exclusive.
Right outcome: no process gets SIGBUS or EIO, because none has unsaved stores and each uses its mapping only under `flock`."""

import fcntl
import mmap
import os
import signal
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

FILE_COUNT = 16


def use_mapping(path: Path, may_continue: Event) -> None:
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 1)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    mapping[0] += 1
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    may_continue.wait()
    fcntl.flock(descriptor, fcntl.LOCK_EX if IS_CONTROL else fcntl.LOCK_SH)
    time.sleep(3)
    assert mapping[0] == 1
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_mappings(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    may_continue, workers = PROCESS_CONTEXT.Event(), []
    for index in range(FILE_COUNT):
        (mount / str(index)).write_bytes(b"\0")
        workers.append(PROCESS_CONTEXT.Process(target=use_mapping, args=(mount / str(index), may_continue)))
        workers[-1].start()
    time.sleep(4)
    (mount_pid,) = find_processes(mount)
    os.kill(mount_pid, signal.SIGSTOP)
    for name in cluster.get_node_pids():
        cluster.stop_node(name)
        cluster.run_dev("node start", name)
    time.sleep(5)
    for index in range(FILE_COUNT):
        os.open(other_mount / str(index), os.O_RDWR)
    may_continue.set()
    time.sleep(0.5)
    os.kill(mount_pid, signal.SIGCONT)
    for worker in workers:
        worker.join()
    statuses = [worker.exitcode for worker in workers]
    return Result(not any(statuses), f"{statuses=}")


run_case(check_mappings)
