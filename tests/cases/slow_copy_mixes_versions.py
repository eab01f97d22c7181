#!/usr/bin/env python3
"""One mount rewrites a file in place. On a second mount, one process calls `stat` on it in a loop, and another copies it by a single
copy_file_range. Control: it uses a single read. Right outcome: no call that takes less than 1 s returns bytes of two versions (C21)."""

import itertools
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 10
FILE_BYTES = 8 * MIB


def rewrite_file(path: Path) -> None:
    for byte in itertools.cycle([b"a", b"b", b"c"]):
        path.write_bytes(byte * FILE_BYTES)
        time.sleep(0.1)


def poll_attributes(path: Path) -> None:
    while True:
        path.stat()
        time.sleep(0.005)


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "file" for index in range(2))
    other_path.write_bytes(b"c" * FILE_BYTES)
    PROCESS_CONTEXT.Process(target=rewrite_file, args=(other_path,)).start()
    PROCESS_CONTEXT.Process(target=poll_attributes, args=(path,)).start()
    deadline, copy_count, mixed_durations = time.monotonic() + DURATION_SECONDS, 0, []
    while time.monotonic() < deadline:
        with path.open("rb") as source, path.with_name("copy").open("wb") as target:
            start = time.monotonic()
            if IS_CONTROL:
                target.write(os.read(source.fileno(), FILE_BYTES))
            else:
                os.copy_file_range(source.fileno(), target.fileno(), FILE_BYTES)
            duration = time.monotonic() - start
        data = path.with_name("copy").read_bytes()
        copy_count += 1
        if data.strip(data[:1]) and duration < 1:
            mixed_durations.append(round(duration, 2))
    return Result(not mixed_durations, f"{len(mixed_durations)} of {copy_count} copies mixed versions; seconds: {mixed_durations[:5]}")


run_case(check_copies)
