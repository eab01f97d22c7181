#!/usr/bin/env python3
"""A job locks and unlocks a private file twice, as a database transaction does, and then appends records of 3,000 bytes
to a log through O_RDWR | O_APPEND. Another mount appends too. Control: no locks.
Right outcome: every record is contiguous."""

import fcntl
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

ROUND_COUNT = 30
# Longer than a lock delegation.
APPEND_SECONDS = 0.7
RECORDS = [b"a" * 2999 + b"\n", b"b" * 2999 + b"\n"]


def check_records(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = [cluster.get_mount("austin", index) for index in range(2)]
    is_finished = PROCESS_CONTEXT.Event()

    def append_on_other_mount() -> None:
        while not is_finished.wait(0.01):
            with (second / "log").open("ab", buffering=0) as file:
                file.write(RECORDS[1])

    other_writer = PROCESS_CONTEXT.Process(target=append_on_other_mount)
    other_writer.start()
    with (first / "log").open("a+b", buffering=0) as log, (first / "database").open("w+b") as database:
        for _ in range(ROUND_COUNT):
            for operation in [] if IS_CONTROL else [fcntl.LOCK_EX, fcntl.LOCK_UN] * 2:
                fcntl.lockf(database, operation)
            deadline = time.monotonic() + APPEND_SECONDS
            while time.monotonic() < deadline:
                log.write(RECORDS[0])
                time.sleep(0.0002)
    is_finished.set()
    other_writer.join()
    lines = (second / "log").read_bytes().splitlines(keepends=True)
    torn_count = sum(line not in RECORDS for line in lines)
    return Result(torn_count == 0, f"{torn_count} of {len(lines)} records are torn")


run_case(check_records)
