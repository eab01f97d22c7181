#!/usr/bin/env python3
"""A job at austin writes a temporary file of 512 KiB with a new name every 0.25 s, and deletes the previous one. The link has 5 Mbit/s.
For 170 s, a `sync` starts each second. Control: no `sync` runs.
Right outcome: the reported lag stays under 90 s."""

import itertools
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case

LOAD_SECONDS, MAX_LAG_SECONDS = 170, 90


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, start_time, lag_seconds = cluster.get_mount("austin"), time.monotonic(), 0.0
    for index in itertools.takewhile(lambda _: time.monotonic() < start_time + LOAD_SECONDS, itertools.count()):
        (austin / f"tmp{index}").write_bytes(os.urandom(MIB // 2))
        (austin / f"tmp{index - 1}").unlink(missing_ok=True)
        if index % 4 == 0 and not IS_CONTROL:
            subprocess.Popen([BINARY, "sync", austin, "--timeout", "600"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        if index % 40 == 0 and (lag_seconds := cluster.get_status()["sites"][0]["potential_loss"]["seconds"]) >= MAX_LAG_SECONDS:
            break
        time.sleep(max(0, start_time + index / 4 - time.monotonic()))
    return Result(lag_seconds < MAX_LAG_SECONDS, f"{lag_seconds=:.0f} after {time.monotonic() - start_time:.0f} s")


run_case(check_lag)
