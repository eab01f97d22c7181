#!/usr/bin/env python3
"""One mount has an unsaved store in each of two pages, and is paused for a rolling restart. Another mount writes to the byte of the
first store, which evicts the first mount. Control: the first mount continues before that write.
Right outcome: the file has the write. Either `msync` succeeds and the file has the second store too, or it fails and a
conflict copy has both stores."""

import contextlib
import mmap
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case, wait_until

PAGE_BYTES = 4096


def store_and_sync(path: Path, connection: Connection) -> None:
    mapping = mmap.mmap(os.open(path, os.O_RDWR), 0)
    mapping[0], mapping[PAGE_BYTES] = b"AC"
    connection.send(None)
    connection.recv()
    is_saved = False
    with contextlib.suppress(OSError):
        mapping.flush()
        is_saved = True
    connection.send(is_saved)


def check_mapping(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mapped_path, other_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    mapped_path.write_bytes(b"0" * 2 * PAGE_BYTES)
    (mount_pid,) = find_processes(mapped_path.parent)
    other_descriptor = os.open(other_path, os.O_WRONLY)
    connection, child_connection = PROCESS_CONTEXT.Pipe()
    PROCESS_CONTEXT.Process(target=store_and_sync, args=(mapped_path, child_connection)).start()
    connection.recv()
    os.kill(mount_pid, signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        for name in cluster.get_node_pids():
            cluster.stop_node(name)
            cluster.run_dev("node start", name)
        if IS_CONTROL:
            os.kill(mount_pid, signal.SIGCONT)
        os.pwrite(other_descriptor, b"B", 0)
        os.fsync(other_descriptor)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    pause_seconds = time.monotonic() - start_time
    time.sleep(3)
    connection.send(None)
    is_saved = connection.recv()
    expected = [b"BC"] if is_saved else [b"B", b"AC"]
    wait_until(lambda: len(os.listdir(other_path.parent)) == len(expected), 10)
    contents = [path.read_bytes().replace(b"0", b"") for path in sorted(other_path.parent.iterdir())]
    return Result(contents == expected, f"`msync` has {is_saved=} after {pause_seconds=:.1f}, and the files have {contents=}")


run_case(check_mapping)
