#!/usr/bin/env python3
"""A transaction of SQLite has written to its database, and its mount is paused. A second mount takes the lock, rolls that back, and writes a
transaction of its own. The first mount resumes, and its program rolls back, which removes the journal. The second program is then killed.
Control: the first program rolls back before the second starts, without a pause.
Right outcome: the database is intact, and has the values of neither transaction."""

import contextlib
import os
import signal
import sqlite3
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

ROW_COUNT = 2000


def run_transaction(path: Path, value: str, has_written: Event, may_end: Event) -> None:
    database = sqlite3.connect(path, isolation_level=None, timeout=60)
    database.execute("pragma cache_size = 5")
    database.execute("begin immediate")
    database.execute("update items set value = ?", [value * 200])
    has_written.set()
    may_end.wait()
    with contextlib.suppress(sqlite3.Error):
        database.execute("rollback")
    # The last step of a commit, which a pause can precede.
    with contextlib.suppress(OSError):
        os.unlink(f"{path}-journal")


def check_database(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mounts = [cluster.get_mount("austin", index) for index in range(2)]
    with contextlib.closing(sqlite3.connect(mounts[0] / "database")) as database, database:
        database.execute("create table items(value)")
        database.executemany("insert into items values(?)", [["0" * 200]] * ROW_COUNT)
    events = [(PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()) for _ in mounts]
    first, second = (
        PROCESS_CONTEXT.Process(target=run_transaction, args=(mount / "database", value, *pair))
        for mount, value, pair in zip(mounts, "12", events, strict=True)
    )
    (mount_pid,) = find_processes(mounts[0])
    first.start()
    assert events[0][0].wait(60)
    if IS_CONTROL:
        events[0][1].set()
        first.join()
    else:
        os.kill(mount_pid, signal.SIGSTOP)
    second.start()
    assert events[1][0].wait(90)
    events[0][1].set()
    os.kill(mount_pid, signal.SIGCONT)
    first.join()
    second.kill()
    second.join()
    with contextlib.closing(sqlite3.connect(mounts[1] / "database", timeout=60)) as database:
        verdict = database.execute("pragma integrity_check").fetchall()
        counts = database.execute("select substr(value, 1, 1), count(*) from items group by 1").fetchall()
    return Result(verdict == [("ok",)] and counts == [("0", ROW_COUNT)], f"{verdict=}, {counts=}")


run_case(check_database)
