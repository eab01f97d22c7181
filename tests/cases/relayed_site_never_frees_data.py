#!/usr/bin/env python3
"""The link between austin and munich is cut, so bengaluru relays. A user of austin deletes a file of 16 MiB that all sites hold.
Control: no link is cut.
Right outcome: all sites free its data within 160 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    path = cluster.get_mount("austin") / "file"
    path.write_bytes(os.urandom(16 * MIB))
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_dev("cut", "austin", "munich")
    path.unlink()
    start_time = time.monotonic()
    while True:
        time.sleep(5)
        stored_bytes = {site["name"]: site["nodes"][0]["data"]["stored_bytes"] for site in cluster.get_status()["sites"]}
        is_freed, elapsed_seconds = not any(stored_bytes.values()), time.monotonic() - start_time
        if is_freed or elapsed_seconds > 160:
            return Result(is_freed, f"{stored_bytes=} after {elapsed_seconds:.0f} s")


run_case(check_collection)
