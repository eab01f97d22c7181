#!/usr/bin/env python3
"""A job at austin writes a temporary file of 512 KiB with a new name every 0.25 s, and deletes the previous one. The link has 5 Mbit/s.
For 80 s, a `sync` starts each second. Control: no `sync` runs.
Right outcome: once the job has ended, all calls succeed and the reported lag is gone within the transfer time of 30 s of its files, which is 100 s."""

import itertools
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

LOAD_SECONDS, MAX_DRAIN_SECONDS = 80, 100


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, start_time, calls = cluster.get_mount("austin"), time.monotonic(), []
    for index in itertools.takewhile(lambda _: time.monotonic() < start_time + LOAD_SECONDS, itertools.count()):
        (austin / f"tmp{index}").write_bytes(os.urandom(MIB // 2))
        (austin / f"tmp{index - 1}").unlink(missing_ok=True)
        if index % 4 == 0 and not IS_CONTROL:
            command = [BINARY, "sync", str(austin), "--timeout", "600"]
            calls.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        time.sleep(max(0, start_time + index / 4 - time.monotonic()))

    def is_drained() -> bool:
        return all(call.poll() == 0 for call in calls) and cluster.get_status()["sites"][0]["potential_loss"]["seconds"] == 0

    is_passed = wait_until(is_drained, MAX_DRAIN_SECONDS)
    return Result(is_passed, f"{sum(call.poll() == 0 for call in calls)} of {len(calls)} calls after {time.monotonic() - start_time:.0f} s")


run_case(check_lag)
