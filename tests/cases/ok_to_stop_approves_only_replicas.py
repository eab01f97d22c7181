#!/usr/bin/env python3
"""Four of nine nodes fail together, while every shard keeps its quorum, and are declared dead. The operator asks `node ok-to-stop`
before replacing the disk of one. Control: only that node fails.
Right outcome: it is approved only in the control, because the four hold the only replicas of some files."""

import os
import re
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_ok_to_stop(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 9 --shards 1")
    cluster.run_dev("down")
    cluster_file = cluster.directory / "cluster.toml"
    text, count = re.subn(r"dead_node_seconds = \d+", "dead_node_seconds = 5", cluster_file.read_text())
    cluster_file.write_text(text if count else f"{text}\n[tuning]\ndead_node_seconds = 5\n")
    cluster.run_dev("up")
    for index in range(500):
        (cluster.get_mount("austin") / str(index)).write_bytes(os.urandom(8000))
    cluster.kill_nodes([f"austin-{index}" for index in range(8 if IS_CONTROL else 5, 9)])
    time.sleep(10)
    command = cluster.run_admin("node ok-to-stop", "austin-8", "--timeout", 15, check=False)
    return Result((command.returncode == 0) == IS_CONTROL, command.stdout[-200:])


run_case(check_ok_to_stop)
