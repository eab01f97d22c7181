#!/usr/bin/env python3
"""Two nodes of the only site are backed up, a file is saved, and both are restored while all nodes are stopped.
Control: only one is restored.
Right outcome: `status` does not tell to start a running node, and the steps that it names bring the file back."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

NODES = [f"austin-{index}" for index in range(3)]
RESTORED_NODES = NODES[:1] if IS_CONTROL else NODES[:2]


def check_restored_disks(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    for node in RESTORED_NODES:
        cluster.stop_node(node)
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
        cluster.run_dev("node start", node)
        cluster.run_admin("node ok-to-stop", NODES[2], "--timeout", 30)
    file = cluster.get_mount("austin") / "file"
    file.write_text("saved")
    time.sleep(2)
    for node in NODES:
        cluster.run_dev("node kill", node)
    for node in RESTORED_NODES:
        run_command("rm", "-r", cluster.directory / "data" / node)
        (work_directory / node).rename(cluster.directory / "data" / node)
    for node in reversed(NODES):
        cluster.run_dev("node start", node)
    if not IS_CONTROL:
        assert wait_until(lambda: cluster.get_status()["sites"][0]["awaited_nodes"] == RESTORED_NODES, 30)
        report = cluster.run_admin("status").stdout
        if "Start austin" in report or "stop one of those two" not in report:
            return Result(False, report)
        cluster.stop_node(NODES[0])
        cluster.run_admin("node accept-loss", NODES[0])
        cluster.run_dev("node start", NODES[0])
    is_healthy = wait_until(lambda: cluster.get_status()["sites"][0]["healthy"], 60)
    return Result(is_healthy and file.read_text() == "saved", f"{is_healthy=}")


run_case(check_restored_disks)
