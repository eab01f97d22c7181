#!/usr/bin/env python3
"""An evicted mapping is fenced also if the next claimant has stored the old value to the bytes of its unsaved store.

A field holds 1000. The first mount stores 1900 and is paused. The second takes the claim, stores 2000, calls `msync` and
closes its mapping. The first continues and calls `msync`. In the control, the second mapping stays open.
"""

import contextlib
import mmap
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case


def store_and_sync(path: Path, connection: Connection) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[:] = b"1900"
    connection.send(None)
    connection.recv()
    is_saved = False
    with contextlib.suppress(OSError):
        mapping.flush()
        is_saved = True
    connection.send(is_saved)


def check_fencing(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    first_path, second_path = (cluster.get_mount("austin", index) / "balance" for index in range(2))
    second_path.write_bytes(b"1000")
    (mount_pid,) = find_processes(first_path.parent)
    connection, child_connection = PROCESS_CONTEXT.Pipe()
    PROCESS_CONTEXT.Process(target=store_and_sync, args=(first_path, child_connection)).start()
    connection.recv()
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        # The open waits 15 s for the claim.
        with second_path.open("r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        mapping[:] = b"2000"
        mapping.flush()
        if not IS_CONTROL:
            mapping.close()
        # The claim is released in the background.
        time.sleep(1)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    time.sleep(3)
    connection.send(None)
    is_saved = connection.recv()
    content = second_path.read_bytes()
    return Result(content == b"2000" and not is_saved, f"{content=}, and the evicted `msync` has {is_saved=}")


run_case(check_fencing)
