#!/usr/bin/env python3
"""In a site of nine, austin-7 dies. dead_node_seconds is 5. When the rebuild starts, austin-4 crashes and restarts at once.
Control: it keeps running. Right outcome: of the ten shards of austin-7, the four without a replica on austin-4 are rebuilt within 60 s."""

import re
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

DEAD_INDEX, SHARED_SHARD_COUNT = 7, 6


def check_moves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 9 --shards 24")
    cluster.run_dev("down")
    cluster_file = cluster.directory / "cluster.toml"
    text, count = re.subn(r"dead_node_seconds = \d+", "dead_node_seconds = 5", cluster_file.read_text())
    cluster_file.write_text(text if count else f"{text}\n[tuning]\ndead_node_seconds = 5\n")
    cluster.run_dev("up")

    def count_replicas() -> list[int]:
        return [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]

    def read_moves() -> str:
        return run_command(
            "sh", "-c", f"grep -h 'is on nodes' {cluster.directory}/logs/*.log | sort | tail -4 | cut -d' ' -f5-"
        ).stdout

    cluster.run_dev("node kill", f"austin-{DEAD_INDEX}")
    assert wait_until(lambda: "Learning" in read_moves(), 30)
    if not IS_CONTROL:
        cluster.run_dev("node kill", "austin-4")
        cluster.run_dev("node start", "austin-4")
    is_rebuilt = wait_until(lambda: count_replicas()[DEAD_INDEX] <= SHARED_SHARD_COUNT, 60)
    status = "" if is_rebuilt else cluster.run_admin("status", check=False).stdout[-600:]
    return Result(is_rebuilt, f"replicas by node: {count_replicas()}; last moves: {read_moves()} {status}")


run_case(check_moves)
