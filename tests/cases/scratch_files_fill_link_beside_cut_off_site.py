#!/usr/bin/env python3
"""Bengaluru is cut off, and the link from austin to munich has 10 Mbit/s. A job at austin writes and closes an unlinked temporary file of
2 MiB every 0.3 s. After 15 s a user saves `result`, of 2 MiB. Control: no partition.
Right outcome: munich holds `result` within 30 s, and the reported lag stays under 60 s."""

import os
import tempfile
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, run_command


def write_temporary_files(directory: Path) -> None:
    for _ in range(150):
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(os.urandom(2 * MIB))
        time.sleep(0.3)


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    time.sleep(8)
    if not IS_CONTROL:
        cluster.run_dev("partition", "bengaluru")
    PROCESS_CONTEXT.Process(target=write_temporary_files, args=(austin,)).start()
    time.sleep(15)
    (austin / "result").write_bytes(os.urandom(2 * MIB))
    save_time, incomplete_seconds, lags = time.monotonic(), 0.0, []
    while time.monotonic() < save_time + 120:
        time.sleep(8)
        lags.append(round(cluster.get_status()["sites"][0]["potential_loss"]["seconds"]))
        if "result" in run_command(BINARY, "incomplete", "list", munich).stdout:
            incomplete_seconds = time.monotonic() - save_time
    return Result(incomplete_seconds < 30 and max(lags) < 60, f"{incomplete_seconds=:.0f}; {lags=}")


run_case(check_lag)
