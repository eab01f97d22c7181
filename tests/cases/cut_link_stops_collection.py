#!/usr/bin/env python3
"""Only the link between austin and munich is cut. bengaluru relays, so no site is cut off and `sync` succeeds. austin saves and
deletes a file of 32 MiB. No file is open anywhere. Control: the link is not cut.
Right outcome: austin frees the 32 MiB within 70 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

FILE_BYTES = 32 * MIB
COLLECTION_SECONDS = 70


def get_freed_bytes(cluster: Cluster) -> int:
    time.sleep(1)
    return int(cluster.get_status()["sites"][0]["nodes"][0]["data"]["counters"]["freed_bytes"])


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 1")
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_dev("cut", "austin", "munich")
    path = cluster.get_mount("austin") / "scratch"
    path.write_bytes(os.urandom(FILE_BYTES))
    path.unlink()
    cluster.sync_sites()
    start_time = time.monotonic()
    is_freed = wait_until(lambda: get_freed_bytes(cluster) >= FILE_BYTES, COLLECTION_SECONDS)
    problems = [problem["description"] for problem in cluster.get_status()["problems"]]
    return Result(
        is_freed,
        f"austin has freed {get_freed_bytes(cluster) // MIB} MiB {time.monotonic() - start_time:.0f} s after sync; "
        f"problems={problems}",
    )


run_case(check_collection)
