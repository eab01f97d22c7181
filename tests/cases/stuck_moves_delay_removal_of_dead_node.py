#!/usr/bin/env python3
"""austin-0 is drained in a site of six. During its first two moves, a node with replicas of both shards dies, and is removed.
Control: austin-0 is not drained. Right outcome: as documented, the rebuild starts at once, so a replica has moved within 45 s."""

import re
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, MissingRequirementError, Result, run_case, wait_until


def list_moving_shards(cluster: Cluster) -> list[set[int]]:
    """Returns the indexes of the voters of each shard that has a learner."""
    lines = sorted(
        line for path in (cluster.directory / "logs").glob("austin*") for line in path.read_text().splitlines()
    )
    moves = {
        shard: (nodes, move)
        for shard, nodes, move in re.findall(r"(\S+) is on nodes \[(.*)\], with the move (.*)", "\n".join(lines))
    }
    return [set(map(int, nodes.split(","))) for nodes, move in moves.values() if "Learning" in move]


def check_rebuild(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 6 --shards 16")
    dead_indexes = {1} if IS_CONTROL else set()

    def count_replicas() -> list[int]:
        return [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]

    def find_shared_node() -> bool:
        shards = list_moving_shards(cluster)
        dead_indexes.update(shards[0] & shards[1] - {0} if len(shards) > 1 else [])
        return bool(dead_indexes)

    if not IS_CONTROL:
        subprocess.Popen(
            [BINARY, "node", "drain", "--cluster", cluster.directory, "austin-0"], stderr=subprocess.DEVNULL
        )
        if not wait_until(find_shared_node, 20):
            raise MissingRequirementError("no two moves have shared a node, so the trigger is missing")
    dead_index = min(dead_indexes)
    cluster.kill_nodes([f"austin-{dead_index}"])
    time.sleep(3)
    initial_counts = count_replicas()
    cluster.run_admin("node remove", f"austin-{dead_index}", "--timeout", 1, check=False)
    is_started = wait_until(lambda: count_replicas()[dead_index] < initial_counts[dead_index], 45)
    return Result(
        is_started,
        f"{dead_index=}; replicas by node: {initial_counts}, then {count_replicas()}; moving shards: {list_moving_shards(cluster)}",
    )


run_case(check_rebuild)
