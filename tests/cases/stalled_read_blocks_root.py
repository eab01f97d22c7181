#!/usr/bin/env python3
"""A process at munich reads d/f, whose data has not arrived. Austin shortens d/f, and munich is cut off. A process at munich
stats d/f, which is known to wait. Others then read the local file d/g, which a second mount of munich has shortened, and
create a directory in the root. Control: austin does not shorten d/f. Right outcome: neither call takes over 1 s."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def read_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        os.pread(os.open(path, os.O_RDONLY), MIB, 10 * MIB)


def measure_call(call) -> float:
    start, process = time.monotonic(), PROCESS_CONTEXT.Process(target=call)
    process.start()
    process.join(45)
    return round(time.monotonic() - start, 2)


def check_latency(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, first, second = [cluster.get_mount(*mount) / "d" for mount in [("austin", 0), ("munich", 0), ("munich", 1)]]
    austin.mkdir()
    (austin / "f").write_bytes(os.urandom(40 * MIB))
    (austin / "marker").touch()
    assert wait_until((first / "marker").exists, 60)
    (first / "g").write_bytes(b"x" * 100_000)
    descriptor = os.open(first / "g", os.O_RDONLY)
    PROCESS_CONTEXT.Process(target=read_file, args=(first / "f",)).start()
    time.sleep(1)
    if not IS_CONTROL:
        os.truncate(austin / "f", 32 * MIB)
        assert wait_until(lambda: (second / "f").stat().st_size == 32 * MIB, 20)
    cluster.run_dev("partition", "munich")
    PROCESS_CONTEXT.Process(target=(first / "f").stat).start()
    time.sleep(2)
    (second / "g").write_bytes(b"y")
    read_time = measure_call(lambda: os.pread(descriptor, MIB, 0))
    mkdir_time = measure_call((first.parent / "new").mkdir)
    return Result(max(read_time, mkdir_time) < 1, f"read of d/g: {read_time} s, mkdir in the root: {mkdir_time} s")


run_case(check_latency)
