#!/usr/bin/env python3
"""In a partition, a process at austin has mapped a file of which only the start has arrived, and stores to its first page. It then writes a marker
file: at once, or while one of its threads waits for the missing data in a page fault or in `ftruncate`. Control: all data has arrived.
Right outcome: if the marker is saved, a second mount has the store too, although the first mount is killed."""

import contextlib
import ctypes
import mmap
import os
import signal
import threading
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case, wait_until

FILE_BYTES = 16 * MIB
MISSING_OFFSET = FILE_BYTES - MIB // 2
TRIGGERS = ["none", "fault", "truncation"]


def wait_for_data(trigger: str, descriptor: int, mapping: mmap.mmap) -> None:
    with contextlib.suppress(OSError):
        if trigger == "truncation":
            os.ftruncate(descriptor, MISSING_OFFSET)
        else:
            # Unlike an access from Python, this releases the interpreter lock, and fails without a signal.
            address = ctypes.addressof(ctypes.c_char.from_buffer(mapping, MISSING_OFFSET))
            ctypes.CDLL(None).write(os.pipe()[1], ctypes.c_void_p(address), 1)


def store_and_mark(path: Path, connection: Connection) -> None:
    descriptor = os.open(path, os.O_RDWR)
    marker = os.open(path.with_suffix(".marker"), os.O_WRONLY)
    mapping = mmap.mmap(descriptor, 0)
    mapping[0] = 1
    if path.name != "none":
        threading.Thread(target=wait_for_data, args=(path.name, descriptor, mapping)).start()
    time.sleep(0.5)
    with contextlib.suppress(OSError):
        os.write(marker, b"done")
        os.fsync(marker)
    connection.send(None)
    time.sleep(200)


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 2 --shards 2 --mounts {len(TRIGGERS) + 1} --wan-mbit 10")
    observer, munich = cluster.get_mount("austin", len(TRIGGERS)), cluster.get_mount("munich")
    for trigger in TRIGGERS:
        (munich / trigger).write_bytes(b"\2" * 3 * MIB)
        (munich / f"{trigger}.marker").touch()
    cluster.sync_sites()
    for trigger in TRIGGERS:
        with (munich / trigger).open("ab") as file:
            file.write(os.urandom(FILE_BYTES - 3 * MIB))
    assert wait_until(lambda: all((observer / trigger).stat().st_size == FILE_BYTES for trigger in TRIGGERS), 20)
    if IS_CONTROL:
        cluster.sync_sites(150)
    cluster.run_dev("partition", "munich")
    for index, trigger in enumerate(TRIGGERS):
        mount, (connection, child_connection) = cluster.get_mount("austin", index), PROCESS_CONTEXT.Pipe()
        (mount_pid,) = find_processes(mount)
        PROCESS_CONTEXT.Process(target=store_and_mark, args=(mount / trigger, child_connection)).start()
        assert connection.poll(60), f"{trigger}: the write of the marker did not return"
        os.kill(mount_pid, signal.SIGKILL)
    states = {
        trigger: ((observer / f"{trigger}.marker").read_bytes() == b"done", os.read(os.open(observer / trigger, os.O_RDONLY), 1) == b"\1")
        for trigger in TRIGGERS
    }
    return Result(all(has_store or not has_marker for has_marker, has_store in states.values()), f"(has_marker, has_store): {states}")


run_case(check_order)
