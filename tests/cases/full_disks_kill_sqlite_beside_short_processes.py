#!/usr/bin/env python3
"""A service has an SQLite database in WAL mode open when the disks for chunks fill. It inserts rows in turn with processes that each open the database,
insert one, and exit. Space is then freed. Control: the disks do not fill. Right outcome: no process dies, and another mount reads an intact database with each confirmed row."""

import os
import sqlite3
import sys
from multiprocessing.synchronize import Event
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


def run_service(path: Path, has_opened: Event, has_ended: Event) -> None:
    os.setsid()
    database = sqlite3.connect(path, isolation_level=None)
    database.executescript("PRAGMA journal_mode=WAL; CREATE TABLE records(value)")
    has_opened.set()
    while not has_ended.wait(0.5):
        database.execute("SELECT count(*) FROM records").fetchall()
    sys.exit(0 if wait_until(lambda: try_insert_row(database), 60) else REFUSAL_EXIT_CODE)


def check_database(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    path, has_opened, has_ended = cluster.get_mount("austin") / "database", PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()
    service, exit_codes = PROCESS_CONTEXT.Process(target=run_service, args=(path, has_opened, has_ended)), []
    service.start()
    assert has_opened.wait(60)

    def insert_and_exit() -> None:
        os.setsid()
        sys.exit(0 if try_insert_row(sqlite3.connect(path, isolation_level=None)) else REFUSAL_EXIT_CODE)

    def run_short_process() -> bool:
        process = PROCESS_CONTEXT.Process(target=insert_and_exit)
        process.start()
        process.join()
        exit_codes.append(process.exitcode)
        return process.exitcode == 0

    if not IS_CONTROL:
        fill_chunk_disk(cluster)
        assert wait_until(lambda: not run_short_process(), 60)
        run_short_process()
        (work_directory / "disk" / "filler").unlink()
    wait_until(run_short_process, 60)
    has_ended.set()
    service.join()
    if service.exitcode != 0 or set(exit_codes) - {0, REFUSAL_EXIT_CODE}:
        return Result(False, f"{service.exitcode=}, {exit_codes=}")
    database = sqlite3.connect(cluster.get_mount("austin", 1) / "database", timeout=60)
    ((row_count,),), verdict = database.execute("SELECT count(*) FROM records"), database.execute("PRAGMA integrity_check").fetchall()
    return Result(verdict == [("ok",)] and row_count > exit_codes.count(0), f"{row_count=}, {verdict=}, {exit_codes=}")


run_case(check_database, needs_root=True)
