#!/usr/bin/env python3
"""Munich is cut off, and users fill the disks of austin. Its nodes restart one at a time.
A user then truncates a large file that both sites hold.
Control: no node restarts. Right outcome: austin frees the data and accepts writes again, without munich."""

import contextlib
import os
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


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    limit_disks(cluster, "austin")
    austin = cluster.get_mount("austin")
    (austin / "large").write_bytes(os.urandom(60 * MIB))
    cluster.sync_sites()
    time.sleep(15)
    cluster.run_dev("partition", "munich")
    for index in range(0 if IS_CONTROL else 3):
        cluster.stop_node(f"austin-{index}")
        cluster.run_dev("node start", f"austin-{index}")
        time.sleep(4)
    with contextlib.suppress(OSError):
        for index in range(160):
            (austin / f"filler-{index}").write_bytes(os.urandom(MIB))
    os.truncate(austin / "large", 0)
    start_time = time.monotonic()
    is_writable = wait_until(lambda: try_write(austin / "probe"), 100)
    stored_mib = [node["data"]["stored_bytes"] // MIB for node in cluster.get_status()["sites"][0]["nodes"]]
    return Result(is_writable, f"{is_writable=} after {time.monotonic() - start_time:.0f} s; {stored_mib=}")


run_case(check_collection, needs_root=True)
