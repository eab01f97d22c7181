#!/usr/bin/env python3
"""Like restored_site_adopts_later_map, but the added node, which has no backup, starts with the others and keeps its disk.
Control: it is emptied. Right outcome: austin has the file of the backup, and exchanges new ones with munich."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_restore(work_directory: Path, node_count: int = 6) -> Result:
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
    cluster.run_dev("node add", "austin")
    cluster.run_admin("node drain", nodes[-1], "--timeout", 50)
    time.sleep(5)
    for node in cluster.get_node_pids():
        if node.startswith("austin"):
            cluster.run_dev("node kill", node)
    for node in nodes:
        cluster.run_dev("node wipe", node)
        run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)
    if IS_CONTROL:
        cluster.run_dev("node wipe", "austin-6")
    for node in ["austin-6", *nodes]:
        cluster.run_dev("node start", node)
    mount = work_directory / "new-mount"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount)
    (mount / "new").write_bytes((mount / "file").read_bytes() * 100_000)
    (cluster.get_mount("munich") / "other").write_text("other" * 100_000)
    is_synchronized = cluster.sync_sites(30, check=False)
    return Result(is_synchronized and (mount / "file").read_text() == "saved", f"{is_synchronized=}")


if __name__ == "__main__":
    run_case(check_restore)
