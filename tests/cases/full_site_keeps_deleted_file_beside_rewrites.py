#!/usr/bin/env python3
"""The disks of munich have 160 MiB, and hold `deleted`, of 20 MiB. A job at austin rewrites a file of 24 MiB every 3 s, for 120 s, and `deleted`
is removed after 15 s. The live files take at most 44 MiB. Control: the rewritten file has 1 MiB.
Right outcome: `sync` then succeeds within 120 s, and the disks of munich return to under 60 MiB."""

import os
import time
from pathlib import Path

import common
from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, wait_until

common.CASE_TIMEOUT_SECONDS = 420


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    limit_disks(cluster, "munich")
    austin = cluster.get_mount("austin")
    (austin / "deleted").write_bytes(os.urandom(20 * MIB))
    cluster.sync_sites()
    for index in range(40):
        (austin / "checkpoint").write_bytes(os.urandom((1 if IS_CONTROL else 24) * MIB))
        if index == 5:
            (austin / "deleted").unlink()
        time.sleep(3)

    def get_stored_mib() -> int:
        return int(max(node["data"]["stored_bytes"] for node in cluster.get_status()["sites"][1]["nodes"]) // MIB)

    is_synced = cluster.sync_sites(120, check=False)
    return Result(is_synced and wait_until(lambda: get_stored_mib() < 60, 120), f"{is_synced=}; {get_stored_mib()} MiB are stored")


run_case(check_collection, needs_root=True)
