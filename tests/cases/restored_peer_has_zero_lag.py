#!/usr/bin/env python3
"""munich is stopped and backed up while it fetches a file of austin. It restarts, `sync` succeeds, and it is restored from the backup.
It has lost only file data, so it is not refused. Control: it is restored before the file has arrived.
Right outcome: while munich lacks the file, the lag and austin's potential loss are `null` or at least the file's age."""

import os
import shutil
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command

NODES = [f"munich-{index}" for index in range(3)]


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    (cluster.get_mount("austin") / "file").write_bytes(os.urandom(64 * MIB))
    saved_at = time.monotonic()
    time.sleep(3)
    for name in NODES:
        cluster.stop_node(name)
    for name in NODES:
        run_command("cp", "-a", cluster.directory / "data" / name, work_directory / name)
    for name in NODES:
        cluster.run_dev("node start", name)
    if not IS_CONTROL:
        cluster.sync_sites(90)
    time.sleep(8)
    for name in NODES:
        cluster.run_dev("node kill", name)
        shutil.rmtree(cluster.directory / "data" / name)
        os.rename(work_directory / name, cluster.directory / "data" / name)
    for name in NODES:
        cluster.run_dev("node start", name)
    time.sleep(10)
    age, status = round(time.monotonic() - saved_at), cluster.get_status()
    assert "64.00 MiB" in run_command(BINARY, "incomplete", "list", cluster.get_mount("munich")).stdout
    seconds, loss = status["sites"][0]["lag"][0]["data_seconds"], status["sites"][0]["potential_loss"]
    return Result(seconds is None or seconds >= age - 1, f"{age=} s; data_seconds={seconds}; {loss=}; verdict={status['verdict']}")


run_case(check_lag)
