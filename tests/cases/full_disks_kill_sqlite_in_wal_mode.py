#!/usr/bin/env python3
"""A process has an SQLite database in WAL mode open when the disks for chunks fill. It inserts rows until that fails, and again after space has been freed.
Control: the database is on a local file system that fills. Right outcome: the process survives, and the database has each confirmed row."""

import contextlib
import os
import sqlite3
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Result, run_case, wait_until
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk


def serve_insertions(path: Path, pipe: Connection) -> None:
    os.setsid()
    database = sqlite3.connect(path, isolation_level=None)
    database.executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL; CREATE TABLE records(value)")
    while pipe.recv():
        try:
            database.execute("INSERT INTO records VALUES (randomblob(100000))")
            pipe.send(True)
        except sqlite3.Error:
            pipe.send(False)
    database.close()


def check_database(work_directory: Path) -> Result:
    cluster, (pipe, child_pipe), results = start_cluster_with_chunk_disk(work_directory), PROCESS_CONTEXT.Pipe(), []
    path = (work_directory / "disk" if IS_CONTROL else cluster.get_mount("austin")) / "database"
    process = PROCESS_CONTEXT.Process(target=serve_insertions, args=(path, child_pipe))
    process.start()
    child_pipe.close()

    def insert_row() -> bool:
        pipe.send(True)
        results.append(pipe.recv())
        return bool(results[-1])

    with contextlib.suppress(EOFError, ConnectionError):
        assert insert_row()
        fill_chunk_disk(cluster)
        assert wait_until(lambda: not insert_row(), 60)
        insert_row()
        (work_directory / "disk" / "filler").unlink()
        wait_until(insert_row, 60)
        pipe.send(False)
    process.join()
    if process.exitcode != 0:
        return Result(False, f"exit code {process.exitcode} after {results=}")
    ((row_count,),) = sqlite3.connect(path).execute("SELECT count(*) FROM records")
    return Result(results[-1] and row_count >= sum(results), f"{row_count=}, {results=}")


run_case(check_database, needs_root=True)
