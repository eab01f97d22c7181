#!/usr/bin/env python3
"""As stalled_read_blocks_root.py, with 16 files whose reads wait for austin and which austin has shortened. A process then reads the local
file g, which a second mount of munich has shortened. Control: austin shortens nothing. Right outcome: that read takes under 2 s."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

NAMES = [f"f{index}" for index in range(16)]


def read_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        os.pread(os.open(path, os.O_RDONLY), 8 * MIB, MIB)


def check_latency(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, first, second = [cluster.get_mount(*mount) for mount in [("austin", 0), ("munich", 0), ("munich", 1)]]
    for name in NAMES:
        (austin / name).write_bytes(os.urandom(12 * MIB))
    (austin / "marker").touch()
    assert wait_until((first / "marker").exists, 60)
    (first / "g").write_bytes(b"x" * 100_000)
    descriptor = os.open(first / "g", os.O_RDONLY)
    for name in NAMES:
        PROCESS_CONTEXT.Process(target=read_file, args=(first / name,)).start()
    time.sleep(1)
    if not IS_CONTROL:
        for name in NAMES:
            os.truncate(austin / name, 10 * MIB)
        assert wait_until(lambda: (second / NAMES[-1]).stat().st_size == 10 * MIB, 20)
    cluster.run_dev("partition", "munich")
    for name in NAMES:
        PROCESS_CONTEXT.Process(target=(first / name).stat).start()
    time.sleep(2)
    (second / "g").write_bytes(b"y")
    start = time.monotonic()
    content = os.pread(descriptor, MIB, 0)
    duration = time.monotonic() - start
    return Result(duration < 2 and content == b"y", f"read of g: {duration:.1f} s, {len(content)} bytes")


run_case(check_latency)
