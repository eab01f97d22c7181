#!/usr/bin/env python3
"""The version of a writer at austin becomes a conflict copy. Munich keeps it, by a rename over the file. After a sync, the
writer takes a lock and appends. Control: no lock. Right outcome: it continues its own bytes, and the discarded ones stay gone."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "log").write_bytes(b"0;")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    descriptor = os.open(austin / "log", os.O_RDWR | os.O_APPEND)
    os.write(descriptor, b"kept;")
    os.fsync(descriptor)
    (munich / "log").write_bytes(b"discarded;")
    cluster.run_dev("heal")
    cluster.sync_sites()
    next(munich.glob("log.conflict-austin-*")).rename(munich / "log")
    cluster.sync_sites()
    if not IS_CONTROL:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"next;")
    os.close(descriptor)
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(b"0;kept;next;" in contents.values(), f"{contents=}")


run_case(check_file)
