#!/usr/bin/env python3
"""In a site of nine, another program fills the disks of austin-6 and austin-8 completely.
austin-5, which shares no shard with a full node, dies (DRAIN=1: is drained). Control: the disks are not filled.
Right outcome: all initial replicas of austin-5 are rebuilt within 30 s, with dead_node_seconds = 5."""

import os
import re
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, limit_disks, run_case, run_command, wait_until
from full_disks_block_other_moves import count_stuck_moves, create_result


def check_moves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 9 --shards 6")
    cluster_file = cluster.directory / "cluster.toml"
    text, count = re.subn(r"dead_node_seconds = \d+", "dead_node_seconds = 5", cluster_file.read_text())
    cluster_file.write_text(text if count else f"{text}\n[tuning]\ndead_node_seconds = 5\n")
    limit_disks(cluster, "austin")

    def count_replicas() -> list[int]:
        return [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]

    mount, initial_count = cluster.get_mount("austin"), count_replicas()[5]
    for index in range(24):
        (mount / f"d{index}").mkdir()
    for index in range(24):
        subprocess.Popen(["sh", "-c", f"for n in $(seq 900); do ln -s {'y' * 3000} d{index}/$n || sleep 0.5; sleep 0.1; done"], cwd=mount, stderr=subprocess.DEVNULL)
    time.sleep(1)
    for name in [] if IS_CONTROL else ["austin-6", "austin-8"]:
        run_command("dd", "if=/dev/zero", f"of={cluster.directory}/data/{name}/other", "bs=1M", check=False)
        time.sleep(4)
    stuck_count = count_stuck_moves(cluster)
    # The node can have become the target of a shard that has no quorum, and so cannot move again.
    blocked_count = count_replicas()[5] - initial_count
    if os.environ.get("DRAIN"):
        cluster.run_admin("node drain", "austin-5", "--timeout", 1, check=False)
    else:
        cluster.run_dev("node kill", "austin-5")
    started_at = time.monotonic()
    is_rebuilt = wait_until(lambda: count_replicas()[5] <= blocked_count, 30)
    return create_result(is_rebuilt, stuck_count, f"replicas by node after {time.monotonic() - started_at:.0f} s: {count_replicas()}")


run_case(check_moves, needs_root=True)
