#!/usr/bin/env python3
"""Bengaluru is cut off. A job at austin, whose disks are large, uses one unlinked temporary file of 8 MiB after another. The disks of munich
have 160 MiB. Control: no partition. Right outcome: munich, whose tree is empty, accepts writes after a collection."""

import os
import tempfile
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, wait_until


def try_write(path: Path) -> bool:
    try:
        path.write_bytes(os.urandom(8 * MIB))
        return True
    except OSError:
        time.sleep(2)
        return False


def check_space(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    limit_disks(cluster, "munich")
    cluster.sync_sites()
    time.sleep(10)
    if not IS_CONTROL:
        cluster.run_dev("partition", "bengaluru")
    for _ in range(22):
        with tempfile.TemporaryFile(dir=cluster.get_mount("austin")) as file:
            file.write(os.urandom(8 * MIB))
        time.sleep(0.5)
    time.sleep(10)
    start_time = time.monotonic()
    is_writable = wait_until(lambda: try_write(cluster.get_mount("munich") / "probe"), 100)
    stored_mib = [node["data"]["stored_bytes"] // MIB for node in cluster.get_status()["sites"][1]["nodes"]]
    return Result(is_writable, f"{is_writable=} after {time.monotonic() - start_time:.0f} s; {stored_mib=}")


run_case(check_space, needs_root=True)
