#!/usr/bin/env python3
"""One `preadv` with 1,024 buffers returns one version, although its handle bypasses the page cache and another
thread calls `fstat`. The next `read` at the offset where the last has ended gets the current version.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import MIB, Cluster, Result, run_case

BUFFER_COUNT = 1024
BUFFER_BYTES = 100
DURATION_SECONDS = 3
# A read that takes longer may mix versions.
READ_TIMEOUT_SECONDS = 1


def rewrite_file(descriptor: int, deadline: float) -> None:
    while time.monotonic() < deadline:
        os.pwrite(descriptor, os.urandom(1) * BUFFER_COUNT * BUFFER_BYTES, 0)
        os.fsync(descriptor)


def poll_attributes(descriptor: int, deadline: float) -> None:
    while time.monotonic() < deadline:
        os.fstat(descriptor)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "table" for index in range(2)]
    paths[0].write_bytes(b"1" * 2 * MIB)
    writer, reader = (os.open(path, os.O_RDWR) for path in paths)
    os.read(reader, MIB)
    os.pwrite(writer, b"2", MIB)
    os.fsync(writer)
    is_current = os.read(reader, MIB).startswith(b"2")
    deadline = time.monotonic() + DURATION_SECONDS
    read_count = mixed_count = 0
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(rewrite_file, writer, deadline), executor.submit(poll_attributes, reader, deadline)]
        while (start_time := time.monotonic()) < deadline:
            buffers = [bytearray(BUFFER_BYTES) for _ in range(BUFFER_COUNT)]
            os.preadv(reader, buffers, 0)
            is_timely = time.monotonic() - start_time < READ_TIMEOUT_SECONDS
            read_count += 1
            mixed_count += is_timely and buffers.count(buffers[0]) != BUFFER_COUNT
        for future in futures:
            future.result()
    return Result(is_current and mixed_count == 0, f"{is_current=}, {read_count=}, {mixed_count=}")


run_case(check_reads)
