#!/usr/bin/env python3
"""Each of the 1,024 buffers of a `preadv` is from a version that was current during the call, although its handle bypasses the
page cache and another thread calls `fstat`. The next `read` at the offset where the last has ended gets the current version.
"""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import MIB, Cluster, Result, run_case

BUFFER_COUNT = 1024
BUFFER_BYTES = 100
BUFFER_STRIDE = 128
DURATION_SECONDS = 3


def rewrite_file(descriptor: int, versions: list[bytes], deadline: float) -> None:
    """All `versions` but the last are saved."""
    while time.monotonic() < deadline:
        versions.append(os.urandom(BUFFER_BYTES))
        os.pwrite(descriptor, versions[-1] * BUFFER_COUNT, 0)
        os.fsync(descriptor)


def poll_attributes(descriptor: int, deadline: float) -> None:
    while time.monotonic() < deadline:
        os.fstat(descriptor)


def allocate_buffers() -> list[memoryview]:
    """None crosses a page boundary, at which the kernel can split it between two requests."""
    memory = memoryview(mmap.mmap(-1, BUFFER_COUNT * BUFFER_STRIDE, flags=mmap.MAP_PRIVATE))
    return [memory[offset:offset + BUFFER_BYTES] for offset in range(0, len(memory), BUFFER_STRIDE)]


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
    read_count, wrong_count, versions = 0, 0, [b"1" * BUFFER_BYTES]
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(rewrite_file, writer, versions, deadline), executor.submit(poll_attributes, reader, deadline)]
        while time.monotonic() < deadline:
            saved_index = max(0, len(versions) - 2)
            buffers = allocate_buffers()
            os.preadv(reader, buffers, 0)
            read_count += 1
            wrong_count += any(buffer not in versions[saved_index:] for buffer in buffers)
        for future in futures:
            future.result()
    return Result(is_current and wrong_count == 0, f"{is_current=}, {read_count=}, {wrong_count=}")


run_case(check_reads)
