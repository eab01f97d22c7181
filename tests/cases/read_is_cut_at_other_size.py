#!/usr/bin/env python3
"""One mount rewrites a file in place. Each version has one letter, and a size that belongs to that letter. Processes of a second
mount read it with single calls, with and without an idle writable handle. Control: all versions have one size.
Right outcome: each read returns one whole version."""

import itertools
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 10
READER_COUNT = 6
VERSIONS = [letter.encode() * (9000 if IS_CONTROL else size) for letter, size in zip("abcd", [300_000, 1000, 90_000, 9000])]


def rewrite_file(path: Path) -> None:
    for content in itertools.cycle(VERSIONS):
        path.write_bytes(content)
        time.sleep(0.002)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    errors, read_counts = PROCESS_CONTEXT.SimpleQueue(), PROCESS_CONTEXT.RawArray("l", READER_COUNT)

    def read_file(path: Path, index: int) -> None:
        descriptor, deadline = os.open(path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            content = os.pread(descriptor, MIB, 0)
            read_counts[index] += 1
            if content not in VERSIONS:
                errors.put(f"{path.name}: {len(content)} bytes of {bytes(set(content))!r}")
                return

    for name in "read-only", "writable":
        path, other_path = (cluster.get_mount("austin", index) / name for index in range(2))
        other_path.write_bytes(VERSIONS[0])
        if name == "writable":
            os.open(path, os.O_WRONLY | os.O_APPEND)
        writer = PROCESS_CONTEXT.Process(target=rewrite_file, args=(other_path,))
        readers = [PROCESS_CONTEXT.Process(target=read_file, args=(path, index)) for index in range(READER_COUNT)]
        for process in writer, *readers:
            process.start()
        for reader in readers:
            reader.join()
            assert reader.exitcode == 0
        writer.kill()
    wrong_reads = list(iter(lambda: None if errors.empty() else errors.get(), None))
    return Result(not wrong_reads, f"{sum(read_counts)} reads, {wrong_reads=}")


run_case(check_reads)
