#!/usr/bin/env python3
"""A job at austin writes at the rate of the link to munich, with a steady data lag of about 20 s. bengaluru is closed and
retired; it has lost nothing. Control: the job writes at the same rate, but has no backlog.
Right outcome: `site retire` succeeds within 60 s, three times that lag, as `sync` does."""

import os
import threading
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

BACKLOG_FILE_COUNT = 24
TIMEOUT_SECONDS = 60


def write_files(directory: Path, stop_event: threading.Event) -> None:
    index = 0
    while not stop_event.wait(0 if index < BACKLOG_FILE_COUNT and not IS_CONTROL else 0.87):
        (directory / str(index)).write_bytes(os.urandom(MIB))
        index += 1


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --wan-mbit 10")
    (cluster.get_mount("bengaluru") / "note").write_text("note")
    cluster.sync_sites()
    cluster.kill_nodes([f"bengaluru-{index}" for index in range(3)])
    stop_event = threading.Event()
    threading.Thread(target=write_files, args=(cluster.get_mount("austin"), stop_event), daemon=True).start()
    stop_event.wait(3)
    retirement = cluster.run_admin("site retire", "bengaluru", "--timeout", TIMEOUT_SECONDS, timeout=90, check=False)
    lag_seconds = cluster.get_status()["sites"][0]["lag"][0]["data_seconds"]
    is_synced = cluster.sync_sites(TIMEOUT_SECONDS, check=False)
    stop_event.set()
    return Result(
        retirement.returncode == 0,
        f"`site retire` exited with status {retirement.returncode}: {retirement.stdout}; data_seconds={lag_seconds}; "
        f"`sync` under the same load succeeded: {is_synced}",
    )


run_case(check_retirement)
