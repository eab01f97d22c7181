#!/usr/bin/env python3
"""A job at austin replaces one file of 1,000 kB by rename, 400 times in about 30 s, and then stops. The link has 20 Mbit/s, and
there is no fault. Control: the file has 1,100 kB, which is in the next size class.
Right outcome: `sync` then succeeds within 60 s, because the live data takes half a second of the link."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

FILE_BYTES = 1_100_000 if IS_CONTROL else 1_000_000
VERSION_COUNT = 400
INTERVAL_SECONDS = 0.075


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    path, start_time = cluster.get_mount("austin") / "state", time.monotonic()
    for index in range(VERSION_COUNT):
        time.sleep(max(0, start_time + index * INTERVAL_SECONDS - time.monotonic()))
        path.with_suffix(".tmp").write_bytes(os.urandom(FILE_BYTES))
        path.with_suffix(".tmp").rename(path)
    start_time = time.monotonic()
    is_synchronized = cluster.sync_sites(60, check=False)
    seconds, sites = time.monotonic() - start_time, cluster.get_status()["sites"]
    return Result(
        is_synchronized,
        f"is_synchronized={is_synchronized} {seconds:.0f} s after the last write; potential_loss={sites[0]['potential_loss']}; "
        f"stored_mib={[site['nodes'][0]['data']['stored_bytes'] // MIB for site in sites]}",
    )


run_case(check_sync)
