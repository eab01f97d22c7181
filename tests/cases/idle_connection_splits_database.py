#!/usr/bin/env python3
"""Two SQLite connections of one mount at austin have a database open, and one has run no statement yet, as in a pool. Munich
inserts a row between two `sync` calls. Three connections on two mounts of austin then insert in turn. Control: the idle connection
has run a query. Right outcome: the database has every committed row."""

import sqlite3
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    active = sqlite3.connect(austin / "db", isolation_level=None)
    active.execute("create table t(x)")
    idle = sqlite3.connect(austin / "db", isolation_level=None)
    if IS_CONTROL:
        idle.execute("select * from t").fetchall()
    cluster.sync_sites()
    remote = sqlite3.connect(munich / "db", isolation_level=None)
    remote.execute("insert into t values(0)")
    remote.close()
    cluster.sync_sites()
    other = sqlite3.connect(cluster.get_mount("austin", 1) / "db", isolation_level=None)
    for index in range(6):
        (other, active, idle)[index % 3].execute("insert into t values(?)", (index + 1,))
    cluster.sync_sites()
    rows = {path.name: [x for (x,) in sqlite3.connect(path).execute("select * from t")] for path in munich.glob("db*")}
    return Result(rows == {"db": list(range(7))}, f"{rows=}")


run_case(check_file)
