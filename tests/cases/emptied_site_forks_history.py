#!/usr/bin/env python3
"""A new cluster starts while munich is cut off, and austin sends a file to bengaluru. All disks of austin are emptied. It then
reaches only munich, and a user saves another file. Control: munich had contact with bengaluru before.
Right outcome: munich merges nothing of austin's second history."""

from collections.abc import Sequence
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until


def restart_empty(cluster: Cluster, nodes: Sequence[str], isolated_site: str, reinstalled_nodes: Sequence[str]) -> None:
    for node in nodes:
        cluster.run_dev("node kill", node)
        cluster.run_dev("node wipe", node)
    for node in reinstalled_nodes:
        for record in (cluster.directory / "started").glob(f"*-{node}"):
            record.unlink()
    cluster.run_dev("partition", isolated_site)
    for node in nodes:
        cluster.run_dev("node start", node)


def check_history(work_directory: Path, reinstalled_count: int = 0) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 1")
    austin, munich, bengaluru = map(cluster.get_mount, ["austin", "munich", "bengaluru"])
    nodes = [] if IS_CONTROL else list(cluster.get_node_pids())
    restart_empty(cluster, nodes, "munich", nodes)
    (austin / "first").write_text("first")
    assert wait_until((bengaluru / "first").exists, 30)
    nodes = [f"austin-{index}" for index in range(3)]
    restart_empty(cluster, nodes, "bengaluru", nodes[:reinstalled_count])
    (austin / "second").write_text("second")
    is_forked = wait_until((munich / "second").exists, 20)
    return Result(not is_forked, f"is_forked={is_forked}")


if __name__ == "__main__":
    run_case(check_history)
