#!/usr/bin/env python3
"""A program closes a mapped file, and stores to its mapping. All nodes are then killed, the program unmaps the file, and an operator
unmounts at once. The nodes start again after the last attempt of that mount. Control: they keep running.
Right outcome: another mount has the stores."""

import ctypes
import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

# Exceeds the timeout of a call, and the time for which a process waits for its background tasks.
OUTAGE_SECONDS = 40
CONTENT = b"1" * mmap.PAGESIZE


def check_stores(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "file").write_bytes(bytes(len(CONTENT)))
    # The module `mmap` would keep a descriptor, whose `close` waits for the commit.
    library = ctypes.CDLL(None)
    library.mmap.restype = ctypes.c_void_p
    with (mount / "file").open("r+b") as file:
        address = library.mmap(None, len(CONTENT), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), ctypes.c_long(0))
    ctypes.memmove(address, CONTENT, len(CONTENT))
    names = [] if IS_CONTROL else list(cluster.get_node_pids())
    cluster.kill_nodes(names)
    library.munmap(ctypes.c_void_p(address), len(CONTENT))
    is_unmounted = run_command("umount", mount, check=False).returncode == 0
    time.sleep(OUTAGE_SECONDS if names else 0)
    for name in names:
        cluster.run_dev("node start", name)

    def has_stores() -> bool:
        return os.access(other_mount / "file", os.R_OK) and (other_mount / "file").read_bytes() == CONTENT

    is_saved = wait_until(has_stores, 60)
    return Result(is_saved, f"{is_unmounted=}, {is_saved=}")


run_case(check_stores, commands=["umount"], needs_root=True)
