#!/usr/bin/env python3
"""While the nodes of austin's topology shard are down, those of one data shard are backed up. A user moves a file from that
shard to another, and the nodes are restored. Control: the user moves the file before the backup.
Right outcome: austin is refused as restored, or both sites have equal, valid trees."""

import time
from collections.abc import Sequence
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

TOPOLOGY_NODES = [f"austin-{index}" for index in range(3)]
ROOT_SHARD_NODES = [f"austin-{index}" for index in range(3, 6)]
SLOT_SHIFT = 51


def run_on_nodes(cluster: Cluster, command: str, nodes: Sequence[str]) -> None:
    for node in nodes:
        cluster.run_dev(command, node)


def check_restored_shard(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --nodes 9 --shards 2 --wan none")
    austin = cluster.get_mount("austin")
    (austin / "result").write_text("result")
    for index in range(16):
        (austin / f"archive{index}").mkdir()
    archive = next(path for path in austin.iterdir() if path.stat().st_ino >> SLOT_SHIFT == 1)
    if IS_CONTROL:
        (austin / "result").rename(archive / "result")
    cluster.sync_sites()
    time.sleep(5)
    run_on_nodes(cluster, "node kill", TOPOLOGY_NODES + ROOT_SHARD_NODES)
    for node in ROOT_SHARD_NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    run_on_nodes(cluster, "node start", ROOT_SHARD_NODES)
    if not IS_CONTROL:
        (austin / "result").rename(archive / "result")
    time.sleep(1)
    run_on_nodes(cluster, "node kill", ROOT_SHARD_NODES)
    for node in ROOT_SHARD_NODES:
        run_command("rm", "-r", cluster.directory / "data" / node)
        (work_directory / node).rename(cluster.directory / "data" / node)
    run_on_nodes(cluster, "node start", ROOT_SHARD_NODES + TOPOLOGY_NODES)
    if wait_until(lambda: cluster.get_status()["sites"][0]["restored_sites"] == ["austin"], 15):
        return Result(not IS_CONTROL, "austin is refused")
    is_synced = cluster.sync_sites(15, check=False)
    report = cluster.run_admin("fsck", check=False)
    return Result(is_synced and report.returncode == 0, f"is_synced={is_synced}; fsck: {report.stdout[-300:]!r}")


run_case(check_restored_shard)
