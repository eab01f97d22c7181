#!/usr/bin/env python3
"""A process holds a `flock`, and its mount is paused until a second mount has taken the lock. As the first mount continues, the process
calls `ftruncate` and unlocks, in turn or from two threads. The second holder has only read the file. Control: the first process only unlocks.
Right outcome: the file does not change under the second lock."""

import contextlib
import fcntl
import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

CONTENT = b"saved content\n"
# The access mode, the size after the truncation, and the number of threads.
VARIANTS = list(itertools.product([os.O_RDWR, os.O_WRONLY], [0, 5], [1, 2]))


def truncate_and_unlock(path: Path, variant: tuple[int, int, int], connection: Connection) -> None:
    flags, size, thread_count = variant
    descriptor = os.open(path, flags)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    connection.send(None)
    connection.recv()
    with ThreadPoolExecutor(thread_count) as executor:
        if not IS_CONTROL:
            executor.submit(os.ftruncate, descriptor, size)
        time.sleep(0.05)
        executor.submit(fcntl.flock, descriptor, fcntl.LOCK_UN)
    with contextlib.suppress(OSError):
        os.close(descriptor)


def check_contents(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    (mount_pid,), holders = find_processes(first), []
    for index, variant in enumerate(VARIANTS):
        (first / str(index)).write_bytes(CONTENT)
        connection, child_connection = PROCESS_CONTEXT.Pipe()
        holder = PROCESS_CONTEXT.Process(target=truncate_and_unlock, args=(first / str(index), variant, child_connection))
        holder.start()
        connection.recv()
        holders.append((holder, connection))
    os.kill(mount_pid, signal.SIGSTOP)
    descriptors = [os.open(second / str(index), os.O_RDONLY) for index in range(len(VARIANTS))]
    with ThreadPoolExecutor(len(VARIANTS)) as executor:
        list(executor.map(lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX), descriptors))
    assert all(os.pread(descriptor, 100, 0) == CONTENT for descriptor in descriptors)
    for _, connection in holders:
        connection.send(None)
    time.sleep(0.5)
    os.kill(mount_pid, signal.SIGCONT)
    for holder, _ in holders:
        holder.join()
    changed = [variant for variant, each in zip(VARIANTS, descriptors, strict=True) if os.pread(each, 100, 0) != CONTENT]
    return Result(not changed, f"variants whose file has changed: {changed}")


run_case(check_contents)
