#!/usr/bin/env python3
"""The fencing of a mapping fails no lock on another file.

A process has an unsaved store when its mount is paused for over 15 s, and another mount writes the file. As the mount
continues, the process locks another file. In the control, it waits 2 s before the lock.
"""

import fcntl
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case

PAUSE_SECONDS = 17
FILE_COUNT = 8


def check_lock(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    mount_point, other_mount_point = (cluster.get_mount("austin", index) for index in range(2))
    names = [f"table-{index}" for index in range(FILE_COUNT)]
    for name in "lock", *names:
        (mount_point / name).write_bytes(b"000")
    (mount_pid,) = find_processes(mount_point)
    lock_descriptor = os.open(mount_point / "lock", os.O_RDONLY)
    descriptors = [os.open(mount_point / name, os.O_RDWR) for name in names]
    mappings = [mmap.mmap(descriptor, 3) for descriptor in descriptors]
    for descriptor in descriptors:
        os.pwrite(descriptor, b"W", 2)
    for mapping in mappings:
        mapping[:1] = b"A"
    os.kill(mount_pid, signal.SIGSTOP)
    with ThreadPoolExecutor(max_workers=1) as executor:
        try:
            time.sleep(PAUSE_SECONDS)
            for name in names:
                # Only a change of the stored byte fences the mapping.
                with open(os.open(other_mount_point / name, os.O_WRONLY), "wb") as file:
                    file.write(b"B00B")
            executor.submit(time.sleep, 2 if IS_CONTROL else 0)
            lock = executor.submit(fcntl.flock, lock_descriptor, fcntl.LOCK_EX)
            time.sleep(0.1)
        finally:
            os.kill(mount_pid, signal.SIGCONT)
    error = lock.exception()
    return Result(error is None, f"the lock on another file has {error=}")


run_case(check_lock)
