#!/usr/bin/env python3
"""One mount appends a page to a file and calls `fsync`. A second mount then accesses that page through an earlier read-only
mapping, as the readers of a memory-mapped database do. Other processes of the second mount read the file with `O_RDWR` handles.
Control: a local directory. Right outcome: no access faults, unless the `fsync` has used up its 250 ms wait for that mount."""

import ctypes
import mmap
import os
import random
import time
from pathlib import Path

from common import MIB, PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

RUN_SECONDS = 20
MAPPING_BYTES = 64 * MIB
WATCHER_TIMEOUT_SECONDS = 0.25


def read_repeatedly(path: Path) -> None:
    while True:
        with open(path, "r+b", buffering=0) as file:
            file.read(1)
        time.sleep(random.uniform(0, 0.005))


def map_file(descriptor: int) -> int:
    """Returns the address. The module `mmap` refuses a mapping that is longer than its file."""
    function = ctypes.CDLL(None).mmap
    function.restype = ctypes.c_void_p
    length, offset = ctypes.c_size_t(MAPPING_BYTES), ctypes.c_long(0)
    return int(function(None, length, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, offset))


def check_accesses(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "data" for index in range(2)]
    writer = os.open(paths[0], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    address, scratch = map_file(os.open(paths[1], os.O_RDONLY)), os.memfd_create("scratch")
    PROCESS_CONTEXT.Process(target=read_repeatedly, args=(paths[1],), daemon=True).start()
    deadline, access_count, fault_count = time.monotonic() + RUN_SECONDS, 0, 0
    for offset in range(0, MAPPING_BYTES, mmap.PAGESIZE):
        if (start_time := time.monotonic()) > deadline:
            break
        os.write(writer, b"x" * mmap.PAGESIZE)
        os.fsync(writer)
        if time.monotonic() - start_time < WATCHER_TIMEOUT_SECONDS:
            access_count += 1
            try:
                # A system call gives EFAULT where a load would raise SIGBUS.
                os.pwrite(scratch, (ctypes.c_char * 1).from_address(address + offset), 0)
            except OSError:
                fault_count += 1
    return Result(access_count > 0 and fault_count == 0, f"{fault_count} of {access_count} accesses faulted")


run_case(check_accesses)
