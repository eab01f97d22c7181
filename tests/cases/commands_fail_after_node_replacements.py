#!/usr/bin/env python3
"""munich is retired, and eight nodes of austin are replaced in turn. Nothing fails afterwards. Control: none is replaced.
Right outcome: each `sync` skips munich, and succeeds."""

from collections import Counter
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_commands(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 1 --wan none")
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    cluster.run_admin("site retire", "munich")
    for index in range(0 if IS_CONTROL else 8):
        cluster.run_dev("node add", "austin")
        cluster.run_admin("node remove", f"austin-{index}")
        cluster.stop_node(f"austin-{index}")
    outputs = Counter(cluster.run_admin("sync", "--timeout", 10, check=False).stdout for _ in range(30))
    return Result(list(outputs) == [""], f"outputs of sync: {dict(outputs)}")


run_case(check_commands)
