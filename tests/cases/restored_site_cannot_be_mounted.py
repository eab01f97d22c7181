#!/usr/bin/env python3
"""The only site is backed up while stopped. Three nodes are added. Later the backup is restored on the three first nodes,
and the added ones are gone. The cluster file is the current one. Control: two nodes are added.
Right outcome: the site can be mounted, and has the file of the backup."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

NODES = [f"austin-{index}" for index in range(3)]


def check_restore(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    (cluster.get_mount("austin") / "file").write_text("saved")
    for node in NODES:
        cluster.stop_node(node)
    for node in NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    for node in NODES:
        cluster.run_dev("node start", node)
    for _ in range(2 if IS_CONTROL else 3):
        cluster.run_dev("node add", "austin")
    for node in cluster.get_node_pids():
        if node.startswith("austin"):
            cluster.run_dev("node kill", node)
    for node in NODES:
        cluster.run_dev("node wipe", node)
        run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)
    for node in NODES:
        cluster.run_dev("node start", node)
    mount = work_directory / "new-mount"
    mount.mkdir()
    process = cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount, check=False)
    return Result(process.returncode == 0 and (mount / "file").read_text() == "saved", f"mount: status={process.returncode}")


run_case(check_restore)
