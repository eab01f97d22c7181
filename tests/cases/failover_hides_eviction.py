#!/usr/bin/env python3
"""A mapping with an unsaved store is fenced if a new leader has given its claim to another mount.

The first mount is paused for less than 15 s, in which the nodes restart one by one. The second maps the file, rewrites
it, calls `msync` and closes it. In the control, the second mapping stays open.
"""

import contextlib
import mmap
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

FILE_BYTES = 4096
STORE_BYTES = 100


def store_and_sync(path: Path, connection: Connection) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDWR), FILE_BYTES)
    mapping[:STORE_BYTES] = b"A" * STORE_BYTES
    connection.send(None)
    connection.recv()
    is_saved = False
    with contextlib.suppress(OSError):
        mapping.flush()
        is_saved = True
    connection.send(is_saved)


def check_fencing(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first_path, second_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    second_path.write_bytes(b"0" * FILE_BYTES)
    (mount_pid,) = find_processes(first_path.parent)
    connection, child_connection = PROCESS_CONTEXT.Pipe()
    PROCESS_CONTEXT.Process(target=store_and_sync, args=(first_path, child_connection)).start()
    connection.recv()
    os.kill(mount_pid, signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        for name in cluster.get_node_pids():
            cluster.stop_node(name)
            cluster.run_dev("node start", name)
        with second_path.open("r+b") as file:
            mapping = mmap.mmap(file.fileno(), FILE_BYTES)
        mapping[:] = b"B" * FILE_BYTES
        mapping.flush()
        if not IS_CONTROL:
            mapping.close()
        # The claim is released in the background.
        time.sleep(0.5)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    pause_seconds = time.monotonic() - start_time
    time.sleep(3)
    connection.send(None)
    is_saved = connection.recv()
    changed_count = FILE_BYTES - second_path.read_bytes().count(b"B")
    summary = f"{changed_count} saved bytes are overwritten; `msync` has {is_saved=} after {pause_seconds=:.1f}"
    return Result(changed_count == 0 and not is_saved, summary)


run_case(check_fencing)
