#!/usr/bin/env python3
"""A job at austin saves a checkpoint of 12 MiB by rename every 3 s. One takes 5 s on the link of 20 Mbit/s. Meanwhile munich's
nodes are restarted in turn, one every 15 s. Control: no node is restarted.
Right outcome: `sync` succeeds within 90 s."""

import itertools
import os
import threading
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case


def save_checkpoints(path: Path) -> None:
    while True:
        path.with_suffix(".tmp").write_bytes(os.urandom(12 * MIB))
        path.with_suffix(".tmp").rename(path)
        time.sleep(3)


def restart_nodes(cluster: Cluster) -> None:
    for index in itertools.cycle(range(3)):
        time.sleep(12)
        cluster.run_dev("node kill", f"munich-{index}")
        time.sleep(3)
        cluster.run_dev("node start", f"munich-{index}")


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --wan-mbit 20")
    threading.Thread(target=save_checkpoints, args=(cluster.get_mount("austin") / "checkpoint",), daemon=True).start()
    if not IS_CONTROL:
        threading.Thread(target=restart_nodes, args=(cluster,), daemon=True).start()
    time.sleep(10)
    start_time = time.monotonic()
    is_synchronized = cluster.sync_sites(90, check=False)
    return Result(is_synchronized, f"is_synchronized={is_synchronized} after {time.monotonic() - start_time:.0f} s")


run_case(check_sync)
