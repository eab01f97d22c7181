#!/usr/bin/env python3
"""A job at austin replaces one file of 60 kB by rename, 1,500 times in about 30 s, and then stops. The link has 5 Mbit/s, and
there is no fault. Control: the file has 70 kB, so its chunk exceeds 64 KiB and is not shipped in a batch.
Right outcome: `sync` then succeeds within 60 s, because the live data takes 0.1 s of the link, and versions that are renamed
over "cost nothing" (file-data.md)."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

FILE_BYTES = 70_000 if IS_CONTROL else 60_000
SAVE_COUNT = 1500
SAVE_INTERVAL_SECONDS = 0.02


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --wan-mbit 5")
    austin = cluster.get_mount("austin")
    for _ in range(SAVE_COUNT):
        next_time = time.monotonic() + SAVE_INTERVAL_SECONDS
        (austin / "state.tmp").write_bytes(os.urandom(FILE_BYTES))
        (austin / "state.tmp").rename(austin / "state")
        time.sleep(max(0, next_time - time.monotonic()))
    start_time = time.monotonic()
    is_synced = cluster.sync_sites(60, check=False)
    site = cluster.get_status()["sites"][0]
    return Result(
        is_synced,
        f"is_synced={is_synced} after {time.monotonic() - start_time:.0f} s; potential_loss={site['potential_loss']}; "
        f"bytes_per_second={site['lag'][0]['bytes_per_second']}",
    )


run_case(check_sync)
