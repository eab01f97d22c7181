#!/usr/bin/env python3
"""A file has a mapped header of 64 bytes. One process fills the rest by `copy_file_range`, while another process of the same
mount keeps incrementing a counter in the header. It calls `msync` at the end. Control: the rest is written by `pwrite`.
Right outcome: the counter has every increment, as on ext4. The copy does not overlap the header."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

HEADER_BYTES = 64
PAYLOAD_BYTES = 16 * MIB
COPY_COUNT = 5


def write_payloads(source_path: Path, target_path: Path) -> None:
    source, target = os.open(source_path, os.O_RDONLY), os.open(target_path, os.O_WRONLY)
    for _ in range(COPY_COUNT):
        if IS_CONTROL:
            assert os.pwrite(target, os.pread(source, PAYLOAD_BYTES, 0), HEADER_BYTES) == PAYLOAD_BYTES
        else:
            assert os.copy_file_range(source, target, PAYLOAD_BYTES, 0, HEADER_BYTES) == PAYLOAD_BYTES
    os.close(target)


def check_counter(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2 --shards 1 --wan none")
    source_path, target_path = (cluster.get_mount("austin") / name for name in ("source", "target"))
    source_path.write_bytes(os.urandom(PAYLOAD_BYTES))
    descriptor = os.open(target_path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, HEADER_BYTES + PAYLOAD_BYTES)
    header = mmap.mmap(descriptor, HEADER_BYTES)
    counters, increment_count = memoryview(header).cast("Q"), 0
    writer = PROCESS_CONTEXT.Process(target=write_payloads, args=(source_path, target_path))
    writer.start()
    while writer.is_alive():
        counters[0] += 1
        increment_count += 1
        time.sleep(0.001)
    header.flush()
    os.fsync(descriptor)
    with (cluster.get_mount("austin", 1) / "target").open("rb") as file:
        saved_count = memoryview(file.read(8)).cast("Q")[0]
    return Result(
        writer.exitcode == 0 and saved_count == increment_count,
        f"the saved counter is {saved_count} after {increment_count} increments; writer exit code {writer.exitcode}",
    )


run_case(check_counter)
