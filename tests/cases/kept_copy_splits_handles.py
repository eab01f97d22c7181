#!/usr/bin/env python3
"""A process at austin keeps a file open. Munich writes it concurrently, and a user keeps austin's version with
`conflicts resolve --keep this`. The process then opens the file again, writes the same bytes through the first and then the second
descriptor, and takes an `fcntl` lock through each. Control: munich does not write.
Right outcome: the file has the later write, and the locks of one process do not conflict."""

import fcntl
import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def try_lock(descriptor: int) -> bool:
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def check_handles(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    first = os.open(austin / "f", os.O_WRONLY | os.O_CREAT, 0o644)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    os.write(first, b"one")
    os.fsync(first)
    if not IS_CONTROL:
        (munich / "f").write_bytes(b"stray write")
    cluster.run_dev("heal")
    cluster.sync_sites()
    for copy in austin.glob("f.conflict-austin-*"):
        run_command(BINARY, "conflicts", "resolve", copy, "--keep", "this")
    second = os.open(austin / "f", os.O_WRONLY)
    os.pwrite(first, b"old", 0)
    os.pwrite(second, b"new", 0)
    os.fsync(second)
    os.fsync(first)
    lock_results = [try_lock(first), try_lock(second)]
    cluster.sync_sites()
    tree = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(tree == {"f": b"new"} and all(lock_results), f"tree={tree} lock_results={lock_results}")


run_case(check_handles)
