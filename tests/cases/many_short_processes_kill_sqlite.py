#!/usr/bin/env python3
"""A service has an SQLite database in WAL mode open when the disks for chunks fill. 1,100 short processes each try to insert a row. Space is then freed.
Control: 100 processes. Right outcome: no process dies, and the service inserts a row."""

import os
import sqlite3
import sys
from collections import Counter
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Result, run_case, wait_until
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk

REFUSAL_EXIT_CODE = 3


def try_insert_row(database: sqlite3.Connection) -> bool:
    try:
        database.executescript("PRAGMA synchronous=FULL; INSERT INTO records VALUES (randomblob(100000))")
    except sqlite3.Error:
        return False
    return True


def check_service(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory)
    path, has_opened, has_space = cluster.get_mount("austin") / "database", PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()

    def run_service() -> None:
        os.setsid()
        database = sqlite3.connect(path, isolation_level=None)
        database.executescript("PRAGMA journal_mode=WAL; CREATE TABLE records(value)")
        has_opened.set()
        has_space.wait()
        sys.exit(0 if wait_until(lambda: try_insert_row(database), 30) else REFUSAL_EXIT_CODE)

    def insert_and_exit() -> None:
        os.setsid()
        sys.exit(0 if try_insert_row(sqlite3.connect(path, isolation_level=None)) else REFUSAL_EXIT_CODE)

    service, exit_codes = PROCESS_CONTEXT.Process(target=run_service), Counter()
    service.start()
    assert has_opened.wait(60)
    fill_chunk_disk(cluster)
    for _ in range(100 if IS_CONTROL else 1100):
        process = PROCESS_CONTEXT.Process(target=insert_and_exit)
        process.start()
        process.join()
        exit_codes[process.exitcode] += 1
    (work_directory / "disk" / "filler").unlink()
    has_space.set()
    service.join()
    return Result(service.exitcode == 0 and set(exit_codes) <= {0, REFUSAL_EXIT_CODE}, f"{service.exitcode=}, {exit_codes=}")


run_case(check_service, needs_root=True)
