#!/usr/bin/env python3
"""A job at austin saves a checkpoint of 8 MiB each second, in place or with MODE=rename. The link of 20 Mbit/s ships one in 3.4 s.
For 60 s, another user starts a `sync` each second. Control: only one `sync` runs at a time.
Right outcome: each `sync` succeeds within 60 s, because the tree holds only 8 MiB."""

import os
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case

MODE = os.environ.get("MODE", "overwrite")
LOAD_SECONDS = 60
SYNC_TIMEOUT_SECONDS = 60


def save_checkpoints(path: Path, stop_event: threading.Event) -> None:
    output_path = path.with_suffix(".tmp") if MODE == "rename" else path
    while not stop_event.wait(1):
        output_path.write_bytes(os.urandom(8 * MIB))
        output_path.rename(path)


def measure_sync(mount: Path) -> int | None:
    """Returns the seconds that `sync` took, or None if it failed."""
    start_time = time.monotonic()
    command = [BINARY, "sync", str(mount), "--timeout", str(SYNC_TIMEOUT_SECONDS)]
    is_synced = subprocess.run(command, capture_output=True, check=False).returncode == 0
    return round(time.monotonic() - start_time) if is_synced else None


def check_syncs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    austin, stop_event = cluster.get_mount("austin"), threading.Event()
    syncs: list[Future[int | None]] = []
    with ThreadPoolExecutor(LOAD_SECONDS + 1) as executor:
        writer = executor.submit(save_checkpoints, austin / "checkpoint", stop_event)
        for _ in range(LOAD_SECONDS):
            time.sleep(1)
            if not IS_CONTROL or all(sync.done() for sync in syncs):
                syncs.append(executor.submit(measure_sync, austin))
        durations = [sync.result() for sync in syncs]
        potential_loss = cluster.get_status()["sites"][0]["potential_loss"]
        stop_event.set()
        writer.result()
    return Result(
        None not in durations,
        f"{durations.count(None)} of {len(durations)} syncs failed; {durations=}; then {potential_loss=}; "
        f"seconds for a sync after the writer has stopped: {measure_sync(austin)}",
    )


run_case(check_syncs)
