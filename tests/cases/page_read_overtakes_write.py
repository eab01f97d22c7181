#!/usr/bin/env python3
"""Several processes of one mount share a page. Each stores to some of its bytes, writes others with pwrite, and reads those.
Another mount keeps saving other bytes of the file. Control: it does not. Right outcome: each process reads its own write."""

import itertools
import mmap
import os
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 8
WRITER_COUNT = 3


def save_repeatedly(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_SYNC)
    while not IS_CONTROL:
        os.pwrite(descriptor, os.urandom(8), 4096)
        time.sleep(0.02)


def count_lost_writes(path: Path, offset: int) -> int:
    descriptor, deadline, lost_count = os.open(path, os.O_RDWR), time.monotonic() + DURATION_SECONDS, 0
    mapping = mmap.mmap(descriptor, 4096)
    while time.monotonic() < deadline:
        value = os.urandom(8)
        mapping[offset + 8 : offset + 16] = value
        os.pwrite(descriptor, value, offset)
        time.sleep(0.001)
        lost_count += os.pread(descriptor, 8, offset) != value
    return lost_count


def check_writes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "data" for index in range(2))
    path.write_bytes(bytes(8192))
    PROCESS_CONTEXT.Process(target=save_repeatedly, args=(other_path,)).start()
    with ProcessPoolExecutor(WRITER_COUNT, PROCESS_CONTEXT) as pool:
        lost_count = sum(pool.map(count_lost_writes, itertools.repeat(path), range(0, 16 * WRITER_COUNT, 16)))
    return Result(lost_count == 0, f"{lost_count} writes were undone")


run_case(check_writes)
