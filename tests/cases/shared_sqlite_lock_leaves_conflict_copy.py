#!/usr/bin/env python3
"""A process at austin has two SQLite connections, which share one read lock while their transactions overlap. Munich inserts a row, and
after a sync the second connection inserts one. Control: the transactions do not overlap.
Right outcome: no conflict copy, because no writes were concurrent."""

import sqlite3
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    first, second = (sqlite3.connect(austin / "db", isolation_level=None) for _ in range(2))
    first.execute("create table t(x)")
    cluster.sync_sites()
    remote = sqlite3.connect(munich / "db", isolation_level=None)
    remote.execute("insert into t values(1)")
    remote.close()
    cluster.sync_sites()
    first.execute("begin")
    first.execute("select * from t").fetchall()
    if IS_CONTROL:
        first.execute("commit")
    second.execute("begin")
    assert second.execute("select * from t").fetchall() == [(1,)]
    if not IS_CONTROL:
        first.execute("commit")
    second.execute("insert into t values(2)")
    second.execute("commit")
    cluster.sync_sites()
    names = sorted(path.name for path in munich.iterdir())
    return Result(names == ["db"], f"{names=}")


run_case(check_copies)
