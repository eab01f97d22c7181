#!/usr/bin/env python3
"""In a site of nine, the disk of austin-4 blocks, and austin-7 dies. dead_node_seconds is 5. Control: the disk does not block.
Right outcome: of the ten shards of austin-7, the four without a replica on austin-4 are rebuilt within 60 s."""

import os
import re
import struct
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

BLOCKED_INDEX, DEAD_INDEX, SHARED_SHARD_COUNT = 4, 7, 6
BLOCKED_DELAY_MS = 10**9
SOURCE = Path(__file__).resolve().with_name("node-faults.c")


def check_moves(work_directory: Path) -> Result:
    library = work_directory / "node-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 1 --nodes 9 --shards 24")
    cluster.run_dev("down")
    cluster_file = cluster.directory / "cluster.toml"
    text, count = re.subn(r"dead_node_seconds = \d+", "dead_node_seconds = 5", cluster_file.read_text())
    cluster_file.write_text(text if count else f"{text}\n[tuning]\ndead_node_seconds = 5\n")
    cluster = Cluster(work_directory, "", environment)

    def count_replicas() -> list[int]:
        return [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]

    mount = cluster.get_mount("austin")
    for index in range(48):
        (mount / f"d{index}").mkdir()
        subprocess.Popen(
            ["sh", "-c", f"while :; do touch d{index}/file; sleep 1; done"], cwd=mount, stderr=subprocess.DEVNULL
        )
    if not IS_CONTROL:
        with open(work_directory / f"austin-{BLOCKED_INDEX}.faults", "r+b") as settings:
            settings.write(struct.pack("3q", 0, BLOCKED_DELAY_MS, BLOCKED_DELAY_MS))
    time.sleep(15)
    cluster.run_dev("node kill", f"austin-{DEAD_INDEX}")
    is_rebuilt = wait_until(lambda: count_replicas()[DEAD_INDEX] <= SHARED_SHARD_COUNT, 60)
    log = run_command(
        "sh", "-c", f"grep -h 'is on nodes' {cluster.directory}/logs/*.log | sort | tail -4 | cut -d' ' -f5-"
    ).stdout
    return Result(is_rebuilt, f"replicas by node: {count_replicas()}; last moves: {log}")


run_case(check_moves)
