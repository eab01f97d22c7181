#!/usr/bin/env python3
"""One mount rewrites a file in place, with versions of four sizes. Processes of a second mount read it with single calls,
with and without an idle writable handle. Control: all versions have one size.
Right outcome: a read that overlaps no rewrite returns the whole version. Any other has only pages and a length of the
versions that it overlaps. None is empty or has zeros."""

import os
import time
from collections import Counter
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case
from rewrites import Rewrites

DURATION_SECONDS = 10
READER_COUNT = 6
SIZES = [9000] if IS_CONTROL else [300_000, 1000, 90_000, 9000]


def count_outcomes(rewrites: Rewrites, path: Path, results) -> None:
    descriptor, deadline, counts = os.open(path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS, Counter()
    while time.monotonic() < deadline and len(counts) < 5:
        counts[rewrites.classify_read(descriptor)] += 1
    results.put(counts)


def check_reads(work_directory: Path) -> Result:
    cluster, results, counts = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), PROCESS_CONTEXT.SimpleQueue(), Counter()
    for name in "read-only", "writable":
        rewrites, (path, other_path) = Rewrites(SIZES), (cluster.get_mount("austin", index) / name for index in range(2))
        other_path.write_bytes(rewrites.create_content(0))
        if name == "writable":
            os.open(path, os.O_WRONLY | os.O_APPEND)
        writer = PROCESS_CONTEXT.Process(target=rewrites.rewrite_file, args=(other_path, 0.002))
        readers = [PROCESS_CONTEXT.Process(target=count_outcomes, args=(rewrites, path, results)) for _ in range(READER_COUNT)]
        for process in writer, *readers:
            process.start()
        for reader in readers:
            reader.join()
            assert reader.exitcode == 0
            counts += results.get()
        assert writer.is_alive() and rewrites.saved_version.value > len(SIZES)
        writer.kill()
    return Result(set(counts) <= {"whole", "overlapping"}, f"{dict(counts)}")


run_case(check_reads)
