#!/usr/bin/env python3
"""The disks for chunks are full, so only the first 2 MiB of a file can be stored again. A process repeatedly removes a copy of
it, and writes the copy anew, until `write` or `close` fails. Readers on both mounts compare the copy with its source. Control: the disks have space.
Right outcome: a read can be short or fail, but each byte that it returns is that of the source."""

import contextlib
import os
import time
from collections import Counter
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Result, run_case
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk

SOURCE = os.urandom(5 * MIB // 2)
BLOCK_BYTES = 128 * 1024
DURATION_SECONDS = 8
IS_FINISHED: Event = PROCESS_CONTEXT.Event()


def compare_copy(path: Path) -> Counter[str]:
    counts: Counter[str] = Counter()
    while not IS_FINISHED.is_set():
        with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
            offset = 0
            while block := file.read(BLOCK_BYTES):
                counts["right" if block == SOURCE[offset : offset + len(block)] else "wrong"] += 1
                offset += len(block)
    return counts


def check_reads(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "copy" for index in range(2))
    path.with_name("prefix").write_bytes(SOURCE[: 2 * MIB])
    if not IS_CONTROL:
        fill_chunk_disk(cluster)
    failure_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    with PROCESS_CONTEXT.Pool(3) as pool:
        readers = pool.map_async(compare_copy, [path, path, other_path], 1)
        while time.monotonic() < deadline:
            path.unlink(missing_ok=True)
            try:
                with path.open("wb", buffering=0) as file:
                    for offset in range(0, len(SOURCE), BLOCK_BYTES):
                        file.write(SOURCE[offset : offset + BLOCK_BYTES])
            except OSError:
                failure_count += 1
        IS_FINISHED.set()
        counts = sum(readers.get(), Counter())
    is_passed = counts["wrong"] == 0 and counts["right"] > 0 and (IS_CONTROL or failure_count > 0)
    return Result(is_passed, f"reads: {dict(counts)}; {failure_count=}")


run_case(check_reads, needs_root=True)
