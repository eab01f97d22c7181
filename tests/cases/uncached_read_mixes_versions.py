#!/usr/bin/env python3
"""One `read` of 4 MiB through an `O_RDWR` descriptor returns one version, while another mount rewrites the file.

The writer has the file open with `O_RDWR`, so the reader's handle bypasses the page cache. The reader never writes.
The control reads through `O_RDONLY`.
"""

import itertools
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

FILE_BYTES = 4 * MIB
# Below the 5 s after which a periodic commit could save a part of one `pwrite`.
DURATION_SECONDS = 4
# A read that takes longer may mix versions.
READ_TIMEOUT_SECONDS = 1


def rewrite_file(descriptor: int) -> None:
    for value in itertools.cycle(range(2, 256)):
        os.pwrite(descriptor, bytes([value]) * FILE_BYTES, 0)
        os.fsync(descriptor)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    writer_path, reader_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    writer_path.write_bytes(b"\1" * FILE_BYTES)
    writer = PROCESS_CONTEXT.Process(target=rewrite_file, args=(os.open(writer_path, os.O_RDWR),))
    writer.start()
    deadline = time.monotonic() + DURATION_SECONDS
    descriptor = os.open(reader_path, os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    read_count, first_values, mixed_reads = 0, set(), []
    while (start_time := time.monotonic()) < deadline:
        data = os.pread(descriptor, FILE_BYTES, 0)
        elapsed_seconds = time.monotonic() - start_time
        read_count += 1
        first_values.add(data[0])
        if data.count(data[0]) != FILE_BYTES and elapsed_seconds < READ_TIMEOUT_SECONDS:
            mixed_reads.append(f"{data.count(data[0])} bytes of {data[0]}, then {data[-1]}, in {elapsed_seconds:.3f} s")
    writer.kill()
    summary = f"{len(mixed_reads)} of {read_count} reads of {len(first_values)} versions are mixed: {mixed_reads[:2]}"
    return Result(not mixed_reads and len(first_values) > 1, summary)


run_case(check_reads)
