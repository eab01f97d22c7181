#!/usr/bin/env python3
"""In a site of six, another program fills the disks of austin-3 and austin-4 completely.
austin-1, which shares no shard with a full node, is drained. Control: the disks are not filled.
Right outcome: all initial replicas of austin-1 have moved within 30 s."""

import os
import subprocess
import time
from pathlib import Path

from common import (
    IS_CONTROL,
    MIB,
    Cluster,
    MissingRequirementError,
    Result,
    limit_disks,
    run_case,
    run_command,
    wait_until,
)
from dead_move_target_delays_its_removal import list_moves


def count_stuck_moves(cluster: Cluster) -> int:
    """Waits 8 s, and returns the number of moves that are the same as 3 s earlier."""
    time.sleep(5)
    earlier_moves = list_moves(cluster)
    time.sleep(3)
    return len(earlier_moves.items() & list_moves(cluster).items())


def create_result(is_rebuilt: bool, stuck_count: int, summary: str) -> Result:
    """A failure always counts. A success counts only if the trigger was present."""
    if is_rebuilt and not IS_CONTROL and stuck_count < 2:
        raise MissingRequirementError(f"{stuck_count=} is below 2, so the trigger is missing; {summary}")
    return Result(is_rebuilt, f"{stuck_count=}; {summary}")


def check_moves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 6 --shards 6")
    limit_disks(cluster, "austin")

    def count_replicas() -> list[int]:
        return [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]

    mount, initial_count = cluster.get_mount("austin"), count_replicas()[1]
    for index in range(24):
        (mount / f"d{index}").mkdir()
    for index in range(24):
        subprocess.Popen(["sh", "-c", f"for n in $(seq 400); do ln -s {'y' * 3000} d{index}/$n || break; done"], cwd=mount, stderr=subprocess.DEVNULL)
    time.sleep(1)
    for name in [] if IS_CONTROL else ["austin-3", "austin-4"]:
        space = os.statvfs(cluster.directory / "data" / name)
        run_command("fallocate", "-l", space.f_bavail * space.f_bsize - 12 * MIB, cluster.directory / "data" / name / "large")
    for name in [] if IS_CONTROL else ["austin-3", "austin-4"]:
        run_command("dd", "if=/dev/zero", f"of={cluster.directory}/data/{name}/other", "bs=1M", check=False)
    stuck_count = count_stuck_moves(cluster)
    # The node can have become the target of a shard that has no quorum, and so cannot move again.
    blocked_count = count_replicas()[1] - initial_count
    cluster.run_admin("node drain", "austin-1", "--timeout", 1, check=False)
    started_at = time.monotonic()
    is_rebuilt = wait_until(lambda: count_replicas()[1] <= blocked_count, 30)
    return create_result(is_rebuilt, stuck_count, f"replicas by node after {time.monotonic() - started_at:.0f} s: {count_replicas()}")


if __name__ == "__main__":
    run_case(check_moves, needs_root=True)
