#!/usr/bin/env python3
"""One node of a site is paused while 300 MiB are saved, and then resumed. The operator at once runs `node ok-to-stop` for another node.
Control: no node is paused.
Right outcome: when `ok-to-stop` returns, the first node holds the data."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

FILE_MIB = 300


def check_ok_to_stop(work_directory: Path) -> Result:
    cluster, content = Cluster(work_directory, "--sites 1 --shards 1"), os.urandom(FILE_MIB * MIB)
    cluster.run_admin("node ok-to-stop", "austin-2")
    with open(cluster.get_mount("austin") / "layout", "wb", buffering=0) as file:
        if not IS_CONTROL:
            cluster.run_dev("node pause", "austin-2")
        file.write(content)
    if not IS_CONTROL:
        cluster.run_dev("node resume", "austin-2")
    start_time = time.monotonic()
    cluster.run_admin("node ok-to-stop", "austin-1", timeout=120)
    seconds = time.monotonic() - start_time
    stored_mib = [node["data"]["stored_bytes"] // MIB for node in cluster.get_status()["sites"][0]["nodes"]]
    return Result(stored_mib[2] >= FILE_MIB, f"ok-to-stop returned after {seconds:.1f} s; {stored_mib=}")


run_case(check_ok_to_stop)
