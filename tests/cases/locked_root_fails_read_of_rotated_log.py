#!/usr/bin/env python3
"""A logger at austin has d/log open with O_RDWR | O_APPEND. A second mount truncates it once, and the logger saves a new line.
Seconds later, in a partition, a rename in the root waits for the fsync of an unrelated file whose data has not arrived.
Control: no truncation. Right outcome: reads of the log, which is idle and has only local data, succeed within 2 s."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def overwrite_end(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"x", 32 * MIB - 100)
    with contextlib.suppress(OSError):
        os.fsync(descriptor)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5")
    first, second, remote = (cluster.get_mount(*key) for key in (("austin", 0), ("austin", 1), ("munich", 0)))
    (first / "d").mkdir()
    logger = os.open(first / "d/log", os.O_RDWR | os.O_APPEND | os.O_CREAT | os.O_DSYNC)
    os.write(logger, b"old\n" * 100)
    if not IS_CONTROL:
        os.truncate(second / "d/log", 0)
    os.write(logger, b"new\n")
    time.sleep(5)
    (remote / "big").write_bytes(os.urandom(32 * MIB))
    assert wait_until(lambda: (first / "big").exists() and (first / "big").stat().st_size == 32 * MIB, 30)
    cluster.run_dev("partition", "munich")
    reader = os.open(first / "d/log", os.O_RDONLY)
    PROCESS_CONTEXT.Process(target=overwrite_end, args=(first / "big",)).start()
    time.sleep(0.5)
    PROCESS_CONTEXT.Process(target=os.rename, args=(first / "big", first / "big2")).start()
    time.sleep(0.2)
    outcomes = []
    for _ in range(3):
        start = time.monotonic()
        try:
            outcome = os.pread(reader, 4096, 0)[-4:]
        except OSError as error:
            outcome = error.strerror
        outcomes.append((outcome, round(time.monotonic() - start, 1)))
    return Result(all(outcome == b"new\n" and duration < 2 for outcome, duration in outcomes), f"(outcome, seconds): {outcomes}")


run_case(check_reads)
