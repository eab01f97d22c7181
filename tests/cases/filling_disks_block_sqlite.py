#!/usr/bin/env python3
"""A service has the only connection to an SQLite database in WAL mode, and queries it twice a second. The disks for chunks fill, and space is then freed.
Control: the database is on the local file system that fills. Right outcome: the service survives, and can query and insert again."""

import os
import sqlite3
import sys
import time
from pathlib import Path

import common
from common import IS_CONTROL, PROCESS_CONTEXT, Result, run_case, wait_until
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk

common.CASE_TIMEOUT_SECONDS = 260


def try_statement(database: sqlite3.Connection, statement: str) -> bool:
    start_time = time.monotonic()
    try:
        database.execute(statement).fetchall()
    except sqlite3.Error as error:
        print(f"{statement}: {error} after {time.monotonic() - start_time:.0f} s", flush=True)
        return False
    return True


def check_service(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory)
    path = (work_directory / "disk" if IS_CONTROL else cluster.get_mount("austin")) / "database"
    has_opened, has_space = PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()

    def run_service() -> None:
        os.setsid()
        database = sqlite3.connect(path, isolation_level=None)
        database.executescript("PRAGMA journal_mode=WAL; CREATE TABLE records(value)")
        has_opened.set()
        while not has_space.wait(0.5):
            try_statement(database, "SELECT count(*) FROM records")
        print("The disks have space again", flush=True)
        can_query = wait_until(lambda: try_statement(database, "SELECT count(*) FROM records"), 30)
        can_insert = wait_until(lambda: try_statement(database, "INSERT INTO records VALUES (1)"), 30)
        sys.exit(0 if can_query and can_insert else 1)

    service = PROCESS_CONTEXT.Process(target=run_service)
    service.start()
    assert has_opened.wait(60)
    fill_chunk_disk(cluster)
    (work_directory / "disk" / "filler").unlink()
    assert wait_until(lambda: common.run_command("dd", "if=/dev/urandom", f"of={cluster.get_mount('austin') / 'probe'}", "bs=1M", "count=1", "conv=fsync", check=False).returncode == 0, 60)
    has_space.set()
    service.join()
    return Result(service.exitcode == 0, f"{service.exitcode=}")


run_case(check_service, needs_root=True)
