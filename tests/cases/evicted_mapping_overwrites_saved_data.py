#!/usr/bin/env python3
"""The mapping of a paused mount is fenced once another mount has taken its claim.

A process has an unsaved store when its mount is paused. Another mount takes the claim, maps the file, rewrites it and
calls `msync`. The first mount then continues. In the variant `released`, the second mapping is closed by then. In
`immediate`, it is open, and the first process calls `msync` at once. The control keeps it open and waits 1 s.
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
    mapping[:] = b"1" * FILE_BYTES
    mapping.flush()
    mapping[:STORE_BYTES] = b"A" * STORE_BYTES
    connection.send(None)
    connection.recv()
    is_saved = False
    with contextlib.suppress(OSError):
        mapping.flush()
        is_saved = True
    connection.send(is_saved)


def run_variant(cluster: Cluster, variant: str) -> Result:
    first_path, second_path = (cluster.get_mount("austin", index) / variant for index in range(2))
    second_path.write_bytes(b"0" * FILE_BYTES)
    (mount_pid,) = find_processes(first_path.parent)
    connection, child_connection = PROCESS_CONTEXT.Pipe()
    PROCESS_CONTEXT.Process(target=store_and_sync, args=(first_path, child_connection)).start()
    connection.recv()
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        # The open waits 15 s for the claim, without which `mmap` would fail.
        with second_path.open("r+b") as file:
            mapping = mmap.mmap(file.fileno(), FILE_BYTES)
        mapping[:] = b"B" * FILE_BYTES
        mapping.flush()
        if variant == "released":
            mapping.close()
        elif variant == "immediate":
            connection.send(None)
        # The claim is released in the background.
        time.sleep(0.5)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    if variant != "immediate":
        time.sleep(1)
        connection.send(None)
    is_saved = connection.recv()
    changed_count = FILE_BYTES - second_path.read_bytes().count(b"B")
    summary = f"{variant}: {changed_count} saved bytes are overwritten, and the evicted `msync` has is_saved={is_saved}"
    return Result(changed_count == 0 and not is_saved, summary)


def check_fencing(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    results = [run_variant(cluster, variant) for variant in (["control"] if IS_CONTROL else ["released", "immediate"])]
    return Result(all(result.is_passed for result in results), "; ".join(result.summary for result in results))


run_case(check_fencing)
