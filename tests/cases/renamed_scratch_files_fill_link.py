#!/usr/bin/env python3
"""Every 35 s, a job at austin writes 30 files of 2 MiB, and then runs `mv FILE current; rm current` on each. The link has 5 Mbit/s, and no `sync` runs.
With SMALL_DISKS=1, the disks of austin have 160 MiB. Control: the job deletes the files without a rename.
Right outcome: no write fails, and the reported lag stays under 90 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case

BATCH_COUNT, BATCH_SECONDS, MAX_LAG_SECONDS = 5, 35, 90


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    if os.environ.get("SMALL_DISKS") == "1":
        limit_disks(cluster, "austin")
    austin, start_time, lag_samples = cluster.get_mount("austin"), time.monotonic(), []
    for batch_index in range(BATCH_COUNT):
        paths = [austin / f"job{batch_index}-{index}" for index in range(30)]
        for path in paths:
            path.write_bytes(os.urandom(2 * MIB))
        for path in paths:
            (path if IS_CONTROL else path.rename(austin / "current")).unlink()
        time.sleep(max(0, start_time + (batch_index + 1) * BATCH_SECONDS - time.monotonic()))
        lag_samples.append(round(cluster.get_status()["sites"][0]["potential_loss"]["seconds"]))
    return Result(max(lag_samples) < MAX_LAG_SECONDS, f"{lag_samples=}")


run_case(check_lag)
