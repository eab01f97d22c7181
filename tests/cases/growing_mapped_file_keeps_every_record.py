#!/usr/bin/env python3
"""Six processes on three mounts put records at disjoint offsets of one growing file, which is never truncated. A record is either
written, or stored to a mapping after `fallocate` has extended the file. One process on each mount only reads.
Control: a local directory. Right outcome: after `fsync` and `close`, the file has every record."""

import ctypes
import mmap
import os
import random
import time
from pathlib import Path

from common import MIB, PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

RUN_SECONDS = 8
MOUNT_COUNT = 3
MAPPING_BYTES = 64 * MIB
RECORD = b"r" * 304
RECORD_COUNT = PROCESS_CONTEXT.Value("i", 0)


def map_file(descriptor: int) -> int:
    """Returns the address. The module `mmap` refuses a mapping that is longer than its file."""
    function = ctypes.CDLL(None).mmap
    function.restype = ctypes.c_void_p
    length, offset = ctypes.c_size_t(MAPPING_BYTES), ctypes.c_long(0)
    return int(function(None, length, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, offset))


def read_repeatedly(path: Path, deadline: float) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while time.monotonic() < deadline:
        os.pread(descriptor, 9000, max(0, os.fstat(descriptor).st_size - 5000))
        time.sleep(random.uniform(0, 0.008))


def add_records(path: Path, deadline: float) -> None:
    descriptor = os.open(path, os.O_RDWR)
    address = map_file(descriptor)
    while time.monotonic() < deadline:
        with RECORD_COUNT.get_lock():
            offset = RECORD_COUNT.value * len(RECORD)
            RECORD_COUNT.value += 1
        if random.random() < 0.5:
            os.posix_fallocate(descriptor, offset, len(RECORD))
            ctypes.memmove(address + offset, RECORD, len(RECORD))
        else:
            os.pwrite(descriptor, RECORD, offset)
        time.sleep(random.uniform(0, 0.01))
    os.fsync(descriptor)
    os.close(descriptor)


def check_records(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, f"--sites 1 --shards 2 --mounts {MOUNT_COUNT}")
    paths = [cluster.get_mount("austin", index) / "data" for index in range(MOUNT_COUNT)]
    paths[0].touch()
    deadline = time.monotonic() + RUN_SECONDS
    functions = [add_records, add_records, read_repeatedly]
    processes = [PROCESS_CONTEXT.Process(target=each, args=(path, deadline)) for path in paths for each in functions]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    content, statuses = paths[0].read_bytes(), {process.exitcode for process in processes}
    offsets = range(0, RECORD_COUNT.value * len(RECORD), len(RECORD))
    lost_count = sum(content[offset : offset + len(RECORD)] != RECORD for offset in offsets)
    summary = f"{lost_count} of {len(offsets)} records are lost; exit statuses: {statuses}"
    return Result(len(offsets) > 0 and lost_count == 0 and statuses == {0}, summary)


run_case(check_records)
