#!/usr/bin/env python3
"""Three nodes are added, and the three founding nodes are removed, stopped and emptied. Their machines never got a newer
cluster file, and still have their keys. After a power loss, they and a client start before the current nodes.
Control: they have the current cluster file.
Right outcome: calls fail until the current nodes start. No listing omits the old file."""

import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

FOUNDING_NODES = [f"austin-{index}" for index in range(3)]


def check_founding_nodes(
    work_directory: Path, site_count: int = 1, is_mount_outdated: bool = False, outdated_count: int = 3
) -> Result:
    cluster = Cluster(work_directory, f"--sites {site_count} --shards 2")
    (cluster.get_mount("austin") / "old").write_text("old")
    first_cluster_file = (cluster.directory / "cluster.toml").read_text()
    for _ in FOUNDING_NODES:
        cluster.run_dev("node add", "austin")
    for node in FOUNDING_NODES:
        cluster.run_admin("certificate export", "--to", work_directory / node, f"node-{node}")
        cluster.run_admin("node remove", node, "--timeout", 50)
    for node in cluster.get_node_pids():
        if node.startswith("austin-"):
            cluster.run_dev("node kill", node)
    for node in FOUNDING_NODES:
        if not IS_CONTROL and node in FOUNDING_NODES[:outdated_count]:
            (work_directory / node / "cluster.toml").write_text(first_cluster_file)
        subprocess.Popen([BINARY, "server", "--node", node, "--cluster", work_directory / node], stderr=subprocess.DEVNULL)
    time.sleep(3)
    if is_mount_outdated and not IS_CONTROL:
        (cluster.directory / "cluster.toml").write_text(first_cluster_file)
    mount = work_directory / "new-mount"
    mount.mkdir()
    if cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount, check=False).returncode:
        return Result(True, "the site cannot be mounted")
    listing = run_command("ls", mount, timeout=30, check=False)
    return Result(listing.returncode != 0, f"ls: status={listing.returncode} output={listing.stdout!r}")


if __name__ == "__main__":
    run_case(check_founding_nodes)
