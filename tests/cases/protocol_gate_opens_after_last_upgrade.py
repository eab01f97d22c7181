#!/usr/bin/env python3
"""Two sites run PANDOFS, the previous release. Their nodes are restarted one at a time with PANDOFS_NEXT, the present build.
One node then starts with the previous release and an empty disk.
Right outcome: no node records the new protocol version before the last one is upgraded, and all do afterwards. The old mounts
keep working. The node of the previous release is refused, and its log names the versions."""

import os
import shutil
import time
from pathlib import Path

from common import Cluster, MissingRequirementError, Result, run_case, run_command, wait_until

NEXT_BINARY = os.environ.get("PANDOFS_NEXT", "")


def check_gate(work_directory: Path) -> Result:
    if not os.access(NEXT_BINARY, os.X_OK):
        raise MissingRequirementError("PANDOFS_NEXT does not name a binary with the next protocol version")
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    nodes = sorted(cluster.get_node_pids())

    def count_markers() -> int:
        return len(list(cluster.directory.glob("data/*/protocol-*")))

    early_count = 0
    for node in nodes:
        if node == nodes[-1]:
            time.sleep(5)
            early_count = count_markers()
        cluster.run_admin("node ok-to-stop", node)
        cluster.stop_node(node)
        run_command(NEXT_BINARY, "dev", "node", "start", cluster.directory, node)
    is_open = wait_until(lambda: count_markers() == len(nodes), 30)

    run_command(NEXT_BINARY, "dev", "node", "kill", cluster.directory, nodes[0])
    shutil.rmtree(cluster.directory / "data" / nodes[0])
    run_command(os.environ["PANDOFS"], "dev", "node", "start", cluster.directory, nodes[0], check=False)
    log = cluster.directory / "logs" / f"{nodes[0]}.log"
    is_refused = wait_until(lambda: "the peer uses protocol version 5; expected 4" in log.read_text(), 20)
    (cluster.get_mount("austin") / "file").write_text("content")
    is_replicated = wait_until((cluster.get_mount("munich") / "file").exists, 30)
    run_command(NEXT_BINARY, "dev", "down", cluster.directory, check=False)
    is_passed = early_count == 0 and is_open and is_refused and is_replicated
    return Result(is_passed, f"{early_count=} {is_open=} {is_refused=} {is_replicated=}")


run_case(check_gate)
