#!/usr/bin/env python3
"""A process runs `SELECT` statements on an SQLite database in WAL mode, each of which takes and releases a lock. A process of another user and
session keeps storing to its mapping of an unrelated file. Control: that process only sleeps.
Right outcome: the statements keep a fifth of the rate that they have alone."""

import itertools
import mmap
import os
import sqlite3
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

MEASUREMENT_SECONDS = 4
OTHER_UID = 1001


def store_repeatedly(path: Path, has_started: Event) -> None:
    os.setsid()
    os.setuid(OTHER_UID)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        has_started.set()
        for number in itertools.count():
            if not IS_CONTROL:
                mapping[0] = number % 256
            time.sleep(0.001)


def measure_query_rate(connection: sqlite3.Connection) -> int:
    end_time, query_count = time.monotonic() + MEASUREMENT_SECONDS, 0
    while time.monotonic() < end_time:
        connection.execute("SELECT * FROM records").fetchall()
        query_count += 1
    return query_count // MEASUREMENT_SECONDS


def check_rate(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    (mount / "unrelated").write_bytes(bytes(MIB))
    os.chown(mount / "unrelated", OTHER_UID, OTHER_UID)
    connection = sqlite3.connect(mount / "database", isolation_level=None)
    connection.execute("PRAGMA journal_mode=WAL")
    connection.execute("CREATE TABLE records(value)")
    rate_alone, has_started = measure_query_rate(connection), PROCESS_CONTEXT.Event()
    writer = PROCESS_CONTEXT.Process(target=store_repeatedly, args=(mount / "unrelated", has_started))
    writer.start()
    try:
        assert has_started.wait(20)
        rate_beside_writer = measure_query_rate(connection)
    finally:
        writer.kill()
    return Result(5 * rate_beside_writer >= rate_alone, f"{rate_alone=}, {rate_beside_writer=} (statements a second)")


run_case(check_rate, needs_root=True)
