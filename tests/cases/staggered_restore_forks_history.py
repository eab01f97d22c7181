#!/usr/bin/env python3
"""austin is backed up while stopped. munich is cut off, and austin saves a file that reaches bengaluru. All nodes of austin
are then restored, but austin-0 starts again before austin-2 stops. austin now reaches only munich, and saves another file.
Control: all three nodes are stopped before the first one starts.
Right outcome: munich merges nothing of austin's second history, or all sites converge."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

NODES = [f"austin-{index}" for index in range(3)]


def check_history(work_directory: Path, is_emptied: bool = False) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 1")
    austin, munich, bengaluru = map(cluster.get_mount, ["austin", "munich", "bengaluru"])

    def replace_disk(node: str) -> None:
        cluster.run_dev("node kill", node)
        cluster.run_dev("node wipe", node)
        if not is_emptied:
            run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)

    def start_node(node: str) -> None:
        cluster.run_dev("node start", node)
        time.sleep(3)

    if not is_emptied:
        for node in NODES:
            cluster.stop_node(node)
        for node in NODES:
            run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
        for node in NODES:
            start_node(node)
        cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "first").write_text("first")
    assert wait_until((bengaluru / "first").exists, 30)

    for node in NODES if IS_CONTROL else NODES[:2]:
        replace_disk(node)
    time.sleep(3)
    start_node(NODES[0])
    replace_disk(NODES[2])
    cluster.run_dev("partition", "bengaluru")
    start_node(NODES[2])
    if is_emptied:
        cluster.stop_node(NODES[0])
        start_node(NODES[0])
    start_node(NODES[1])

    mount = work_directory / "new-mount"
    mount.mkdir()
    process = cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount, check=False)
    if process.returncode or run_command("sh", "-c", f"echo second > {mount}/second", check=False).returncode:
        return Result(True, "austin accepts no write")
    if not wait_until((munich / "second").exists, 20):
        return Result(True, "munich has merged nothing")
    cluster.run_dev("heal")
    time.sleep(35)
    listings = [sorted(os.listdir(path)) for path in (mount, munich, bengaluru)]
    verdict, is_synced = cluster.get_status()["verdict"], cluster.sync_sites(20, check=False)
    return Result(listings[1] == listings[2], f"35 s after the heal: {listings=} {verdict=} {is_synced=}")


if __name__ == "__main__":
    run_case(check_history)
