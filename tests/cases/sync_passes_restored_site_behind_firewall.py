#!/usr/bin/env python3
"""A mount reaches only the nodes of austin. munich gets a file, and is then restored from an earlier backup. Its nodes start while
`pandofs sync PATH` waits. Control: munich keeps its disks. Right outcome: the command succeeds only in the control."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command
from restored_shard_ships_effect_without_cause import run_on_nodes
from sync_fails_behind_documented_firewall import mount_austin

NODES = [f"munich-{index}" for index in range(3)]


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    mount = mount_austin(work_directory, cluster, has_firewall=True)
    run_on_nodes(cluster, "node kill", NODES)
    for node in NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    # The terms of munich then exceed those of its next start from the backup.
    for _ in range(2):
        run_on_nodes(cluster, "node start", NODES)
        cluster.sync_sites()
        run_on_nodes(cluster, "node kill", NODES)
    run_on_nodes(cluster, "node start", NODES)
    (mount / "result").write_text("result")
    run_command(BINARY, "sync", mount, "--timeout", 50)
    run_on_nodes(cluster, "node kill", NODES)
    for node in [] if IS_CONTROL else NODES:
        cluster.run_dev("node wipe", node)
        run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)
    with ThreadPoolExecutor(1) as executor:
        sync = executor.submit(run_command, BINARY, "sync", mount, "--timeout", 50 if IS_CONTROL else 20, check=False)
        time.sleep(2)
        run_on_nodes(cluster, "node start", NODES)
    return Result((sync.result().returncode == 0) == IS_CONTROL, f"status={sync.result().returncode} output: {sync.result().stdout}")


run_case(check_sync)
