#!/usr/bin/env python3
"""austin-0 is drained in a site of six. The target of a move dies while it is promoted to a voter, and is removed.
Control: it dies earlier, as a learner. Right outcome: as documented, the rebuild starts at once, so it has no replica after 90 s."""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, MissingRequirementError, Result, run_case, wait_until


def list_moves(cluster: Cluster) -> dict[str, str]:
    """Returns the current move of each shard that has one."""
    paths = (cluster.directory / "logs").glob("austin*")
    lines = sorted(line for path in paths for line in path.read_text().splitlines() if "with the move" in line)
    moves = dict(re.findall(r"(\S+) is on nodes \[.*\], with the move (.*)", "\n".join(lines)))
    return {shard: move for shard, move in moves.items() if "rank" in move}


def wait_for_target(cluster: Cluster, phase: str) -> int:
    """Returns the node index of the target of the first move that reaches `phase`."""
    target_indexes, deadline = {}, time.monotonic() + 30
    while time.monotonic() < deadline:
        for shard, move in list_moves(cluster).items():
            if "Learning" in move:
                target_indexes[shard] = int(re.findall(r"node_index: (\d+)", move)[0])
            if phase in move and shard in target_indexes:
                return target_indexes[shard]
    raise MissingRequirementError(f"no move has reached {phase=}, so the trigger is missing")


def check_rebuild(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 6 --shards 16")
    pids = cluster.get_node_pids()

    def count_replicas() -> list[int]:
        return [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]

    subprocess.Popen([BINARY, "node", "drain", "--cluster", cluster.directory, "austin-0"], stderr=subprocess.DEVNULL)
    dead_index = wait_for_target(cluster, "Learning" if IS_CONTROL else "Promoting")
    os.kill(pids[f"austin-{dead_index}"], signal.SIGKILL)
    time.sleep(3)
    initial_counts = count_replicas()
    cluster.run_admin("node remove", f"austin-{dead_index}", "--timeout", 1, check=False)
    is_rebuilt = wait_until(lambda: count_replicas()[dead_index] == 0, 90)
    return Result(
        is_rebuilt,
        f"{dead_index=}; replicas by node: {initial_counts}, then {count_replicas()}; moves: {list_moves(cluster)}",
    )


if __name__ == "__main__":
    run_case(check_rebuild)
