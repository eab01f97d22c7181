#!/usr/bin/env python3
"""A process maps a file, stores to the mapping, calls munmap and keeps its descriptor. Its mount
is then paused for less than the 15 s of its claim. The nodes restart, and another mount reads the file.
Control: no restart. Right outcome: the read returns the stores, waits, or fails."""

import ctypes
import mmap
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case, run_command


def check_stores(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "data" for index in range(2))
    path.write_bytes(b"old")
    (mount_pid,), has_stored = find_processes(path.parent), PROCESS_CONTEXT.Event()

    def store_bytes() -> None:
        # The module mmap closes a duplicate of the descriptor, which would save the stores.
        libc, descriptor = ctypes.CDLL(None), os.open(path, os.O_RDWR)
        libc.mmap.restype = ctypes.c_void_p
        address = libc.mmap(None, 3, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        ctypes.memmove(address, b"new", 3)
        libc.munmap(ctypes.c_void_p(address), 3)
        os.kill(mount_pid, signal.SIGSTOP)
        has_stored.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=store_bytes).start()
    assert has_stored.wait(20)
    for name in [] if IS_CONTROL else cluster.get_node_pids():
        cluster.stop_node(name)
        cluster.run_dev("node start", name)
    output = run_command("cat", other_path, timeout=8, check=False).stdout
    os.kill(mount_pid, signal.SIGCONT)
    return Result(output != "old", f"a read after munmap gave '{output}'")


run_case(check_stores)
