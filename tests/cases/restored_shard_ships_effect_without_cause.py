#!/usr/bin/env python3
"""While the nodes of austin's topology shard are down, those of one data shard are backed up. A job saves a result on that
shard, and then a marker on another. The nodes are restored. Control: the job runs before the backup.
Right outcome: austin is refused as restored, or munich has the result if it has the marker."""

import os
import time
from collections.abc import Sequence
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

TOPOLOGY_NODES = [f"austin-{index}" for index in range(3)]
ROOT_SHARD_NODES = [f"austin-{index}" for index in range(3, 6)]
MARKER_SHARD_NODES = [f"austin-{index}" for index in range(6, 9)]
SLOT_SHIFT = 51


def run_on_nodes(cluster: Cluster, command: str, nodes: Sequence[str]) -> None:
    for node in nodes:
        cluster.run_dev(command, node)


def check_restored_shard(
    work_directory: Path, is_alone: bool = False, mount_count: int = 1, is_mount_idle: bool = False, is_mount_ended: bool = False
) -> Result:
    cluster = Cluster(work_directory, f"--sites 2 --nodes 9 --shards 2 --wan none --mounts {mount_count}")
    result = cluster.get_mount("austin", mount_count - 1) / "result"
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for index in range(16):
        (austin / f"markers{index}").mkdir()
    markers = next(path.name for path in austin.iterdir() if path.stat().st_ino >> SLOT_SHIFT == 1)

    def run_job() -> int:
        directory = os.open(austin / markers, os.O_RDONLY)
        is_switching = is_alone and not IS_CONTROL
        run_on_nodes(cluster, "node kill", MARKER_SHARD_NODES if is_switching else [])
        result.write_text("result")
        inode = result.stat().st_ino
        if is_mount_ended:
            run_command("fusermount3", "-u", result.parent)
        if is_switching:
            run_on_nodes(cluster, "node kill", ROOT_SHARD_NODES)
            run_on_nodes(cluster, "node start", MARKER_SHARD_NODES)
        os.close(os.open("done", os.O_CREAT, dir_fd=directory))
        os.close(directory)
        return inode

    inode = run_job() if IS_CONTROL else 0
    cluster.sync_sites()
    time.sleep(5)
    run_on_nodes(cluster, "node kill", TOPOLOGY_NODES + ROOT_SHARD_NODES)
    for node in ROOT_SHARD_NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    run_on_nodes(cluster, "node start", ROOT_SHARD_NODES)
    inode = inode or run_job()
    time.sleep(5)
    run_on_nodes(cluster, "node kill", ROOT_SHARD_NODES)
    for node in ROOT_SHARD_NODES:
        run_command("rm", "-r", cluster.directory / "data" / node)
        (work_directory / node).rename(cluster.directory / "data" / node)
    run_on_nodes(cluster, "node start", ROOT_SHARD_NODES + TOPOLOGY_NODES)
    if mount_count > 1 and not is_mount_idle:
        assert wait_until(lambda: cluster.get_status()["sites"][0]["healthy"], 30)
        run_command("touch", result.with_name("later"), check=False)
    if wait_until(lambda: cluster.get_status()["sites"][0]["restored_sites"] == ["austin"], 15):
        return Result(not IS_CONTROL, "austin is refused")
    (austin / "other").write_text("other")
    is_synced = cluster.sync_sites(15, check=False)
    has_marker, has_result = (munich / markers / "done").exists(), (munich / "result").exists()
    is_inode_reused = (austin / "other").stat().st_ino == inode
    verdict = cluster.run_admin("status").stdout.splitlines()[0]
    return Result(has_result or not has_marker, f"{is_synced=}; munich: {has_marker=}, {has_result=}; {is_inode_reused=}; {verdict}")


if __name__ == "__main__":
    run_case(check_restored_shard)
