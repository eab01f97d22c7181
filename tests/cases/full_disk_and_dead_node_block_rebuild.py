#!/usr/bin/env python3
"""In a site of nine, another program fills the disk of austin-4 completely, and austin-7 dies. dead_node_seconds is 5.
Control: the disk is not filled. Right outcome: of the ten shards of austin-7, the four without a replica on austin-4 are rebuilt within 60 s."""

import re
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, limit_disks, run_case, run_command, wait_until

FULL_INDEX, DEAD_INDEX, SHARED_SHARD_COUNT = 4, 7, 6


def check_moves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 9 --shards 24")
    cluster_file = cluster.directory / "cluster.toml"
    text, count = re.subn(r"dead_node_seconds = \d+", "dead_node_seconds = 5", cluster_file.read_text())
    cluster_file.write_text(text if count else f"{text}\n[tuning]\ndead_node_seconds = 5\n")
    limit_disks(cluster, "austin")
    for index in set(range(9)) - {FULL_INDEX}:
        run_command("mount", "-o", "remount,size=1G", cluster.directory / "data" / f"austin-{index}")

    def count_replicas() -> list[int]:
        return [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]

    mount = cluster.get_mount("austin")
    for index in range(48):
        (mount / f"d{index}").mkdir()
    for index in range(48):
        subprocess.Popen(["sh", "-c", f"while :; do ln -sf {'y' * 4000} d{index}/link || sleep 0.5; sleep 0.05; done"], cwd=mount, stderr=subprocess.DEVNULL)
    time.sleep(1)
    if not IS_CONTROL:
        subprocess.Popen(["sh", "-c", "while :; do cat /dev/zero >> other; sleep 0.2; done"], cwd=cluster.directory / "data" / f"austin-{FULL_INDEX}", stderr=subprocess.DEVNULL)
    time.sleep(30)
    cluster.run_dev("node kill", f"austin-{DEAD_INDEX}")
    is_rebuilt = wait_until(lambda: count_replicas()[DEAD_INDEX] <= SHARED_SHARD_COUNT, 60)
    log = run_command("sh", "-c", f"grep -h 'is on nodes' {cluster.directory}/logs/*.log | sort | tail -12 | cut -d' ' -f5-").stdout
    return Result(is_rebuilt, f"replicas by node: {count_replicas()}; last moves: {log}")


run_case(check_moves, needs_root=True)
