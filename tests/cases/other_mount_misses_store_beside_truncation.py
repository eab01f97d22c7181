#!/usr/bin/env python3
"""A process stores a counter to a shared mapping, while a second process of its mount keeps extending the file with `truncate`.
The first then reads the counter through an O_RDWR handle of another mount. Control: the file is not extended.
Right outcome: each read has the last store."""

import itertools
import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

ROUND_COUNT = 150


def extend_file(path: Path) -> None:
    for page_count in itertools.count(2):
        os.truncate(path, mmap.PAGESIZE * page_count)
        time.sleep(0.001)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2 --shards 2")
    paths = [cluster.get_mount("austin", index) / "data" for index in range(2)]
    paths[0].write_bytes(bytes(mmap.PAGESIZE))
    if not IS_CONTROL:
        PROCESS_CONTEXT.Process(target=extend_file, args=(paths[0],)).start()
    reader, mapping = os.open(paths[1], os.O_RDWR), mmap.mmap(os.open(paths[0], os.O_RDWR), mmap.PAGESIZE)
    stale_count = 0
    for number in range(1, ROUND_COUNT + 1):
        mapping[:8] = number.to_bytes(8, "little")
        stale_count += int.from_bytes(os.pread(reader, 8, 0), "little") != number
    return Result(stale_count == 0, f"{stale_count} of {ROUND_COUNT} reads missed the last store")


run_case(check_reads)
