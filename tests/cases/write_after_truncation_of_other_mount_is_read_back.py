#!/usr/bin/env python3
"""Two mounts have a file open with `O_RDWR`. In each round, the first extends it, and then truncates it within a page and calls
`fsync`. The second writes across the new end, and stores one byte to its mapping of that page. Other processes only read.
Control: a local directory. Right outcome: the second mount reads the bytes that it has written, and they are saved."""

import mmap
import os
import random
import time
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

RUN_SECONDS = 8
FILE_COUNT = 4
FULL_SIZE, TRUNCATED_SIZE, WRITE_OFFSET = 21628, 10144, 7971
DATA = b"n" * 4096


def read_repeatedly(path: Path, deadline: float) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while time.monotonic() < deadline:
        os.pread(descriptor, FULL_SIZE, 0)
        if random.random() < 0.3:
            path.read_bytes()
        time.sleep(random.uniform(0, 0.005))


def run_rounds(paths: list[Path], deadline: float) -> str | None:
    """Returns the description of the first failure."""
    truncator, writer = (os.open(path, os.O_RDWR) for path in paths)
    mapping, round_count = mmap.mmap(writer, FULL_SIZE), 0
    while time.monotonic() < deadline:
        round_count += 1
        os.pwrite(truncator, b"o" * FULL_SIZE, 0)
        os.fsync(truncator)
        time.sleep(random.uniform(0, 0.005))
        os.ftruncate(truncator, TRUNCATED_SIZE)
        os.fsync(truncator)
        os.pwrite(writer, DATA, WRITE_OFFSET)
        if (content := os.pread(writer, len(DATA), WRITE_OFFSET)) != DATA:
            mapping[TRUNCATED_SIZE - 1] = DATA[0]
            mapping.flush()
            saved = os.pread(truncator, len(DATA), WRITE_OFFSET)
            return f"round {round_count}: {content.count(0)} zeros in {len(content)} bytes read, {saved.count(0)} saved"
    return None


def check_reads(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    deadline, workloads = time.monotonic() + RUN_SECONDS, []
    for file_index in range(FILE_COUNT):
        paths = [cluster.get_mount("austin", index) / f"data-{file_index}" for index in range(2)]
        paths[0].write_bytes(bytes(FULL_SIZE))
        workloads.append((paths, deadline))
        PROCESS_CONTEXT.Process(target=read_repeatedly, args=(paths[1], deadline), daemon=True).start()
    with PROCESS_CONTEXT.Pool(FILE_COUNT) as pool:
        failures = list(filter(None, pool.starmap(run_rounds, workloads, 1)))
    return Result(not failures, f"{len(failures)} of {FILE_COUNT} files lost written bytes: {failures}")


run_case(check_reads)
