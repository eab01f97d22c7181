#!/usr/bin/env python3
"""A job at austin holds `flock` on its log. Munich overwrites the log concurrently, so the job's version becomes the conflict
copy. A user renames that copy to `log`, and the job saves into it. Control: the conflict stays unresolved.
Right outcome: the job's lock still excludes another mount from `log`."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_lock(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    mount = cluster.get_mount("austin")
    descriptor = os.open(mount / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    os.write(descriptor, b"1\n")
    os.fsync(descriptor)
    (cluster.get_mount("munich") / "log").write_bytes(b"munich\n")
    cluster.run_dev("heal")
    cluster.sync_sites()
    if not IS_CONTROL:
        next(mount.glob("log.conflict-*")).rename(mount / "log")
    os.write(descriptor, b"2\n")
    os.fsync(descriptor)
    try:
        fcntl.flock(os.open(cluster.get_mount("austin", 1) / "log", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return Result(True, "the second lock is refused")
    return Result(False, "the second lock is granted")


run_case(check_lock)
