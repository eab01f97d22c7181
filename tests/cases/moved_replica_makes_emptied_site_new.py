#!/usr/bin/env python3
"""Like partly_reinstalled_site_forks_history: austin is emptied, and two of its machines are reinstalled. While its writes wait for
bengaluru, a node is added and austin-2 is drained. Control: no node is added or drained.
Right outcome: munich merges nothing of austin's second history."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until
from emptied_site_forks_history import restart_empty


def check_history(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 1")
    austin, munich, bengaluru = map(cluster.get_mount, ["austin", "munich", "bengaluru"])
    nodes = list(cluster.get_node_pids())
    restart_empty(cluster, nodes, "munich", nodes)
    (austin / "first").write_text("first")
    assert wait_until((bengaluru / "first").exists, 30)
    nodes = [f"austin-{index}" for index in range(3)]
    restart_empty(cluster, nodes, "bengaluru", nodes[:2])
    (austin / "second").write_text("second")
    assert not wait_until((munich / "second").exists, 10)
    if not IS_CONTROL:
        cluster.run_dev("node add", "austin")
        cluster.run_admin("node drain", "austin-2", "--timeout", 40, check=False)
    is_forked = wait_until((munich / "second").exists, 20)
    return Result(not is_forked, f"{is_forked=}")


run_case(check_history)
