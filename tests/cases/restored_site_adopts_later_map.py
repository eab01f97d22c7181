#!/usr/bin/env python3
"""austin has six nodes, and is backed up while stopped. A node is added and takes over replicas, without any write. Then the backup
is restored, the added node is gone, and the nodes of the topology shard start last. Control: no node is added.
Right outcome: austin is refused as restored, and still serves the file of the backup. munich continues after its retirement."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until


def check_restore(work_directory: Path, node_count: int = 6, are_nodes_replaced: bool = False) -> Result:
    cluster = Cluster(work_directory, f"--sites 2 --shards 3 --nodes {node_count}")
    nodes = [f"austin-{index}" for index in range(node_count)]
    (cluster.get_mount("austin") / "file").write_text("saved")
    cluster.sync_sites()
    run_command("fusermount3", "-u", cluster.get_mount("austin"))
    time.sleep(3)
    for node in nodes:
        cluster.stop_node(node)
    for node in nodes:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    for node in nodes:
        cluster.run_dev("node start", node)
    for _ in range(0 if IS_CONTROL else node_count if are_nodes_replaced else 1):
        cluster.run_dev("node add", "austin")
    for node in [] if IS_CONTROL else nodes if are_nodes_replaced else nodes[-1:]:
        cluster.run_admin("node drain", node, "--timeout", 50)
    time.sleep(5)
    for node in cluster.get_node_pids():
        if node.startswith("austin"):
            cluster.run_dev("node kill", node)
    for node in nodes:
        cluster.run_dev("node wipe", node)
        run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)
    for node in reversed(nodes):
        cluster.run_dev("node start", node)
        time.sleep(4)
    return check_refusal(cluster, work_directory)


def check_refusal(cluster: Cluster, work_directory: Path) -> Result:
    is_refused = wait_until(lambda: any(site["restored_sites"] == ["austin"] for site in cluster.get_status()["sites"]), 20)
    if IS_CONTROL or not is_refused:
        return Result(IS_CONTROL and not is_refused and cluster.sync_sites(30), f"{is_refused=}")
    mount = work_directory / "new-mount"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount)
    is_read_only = "Read-only file system" in run_command("touch", mount / "new", check=False).stdout
    content = (mount / "file").read_text()
    cluster.run_admin("site retire", "austin")
    (cluster.get_mount("munich") / "other").write_text("other" * 100_000)
    cluster.sync_sites(30)
    return Result(is_read_only and content == (cluster.get_mount("munich") / "file").read_text() == "saved", f"{is_read_only=}, {content=}")


if __name__ == "__main__":
    run_case(check_restore)
