#!/usr/bin/env python3
"""Like restored_site_adopts_later_map, but the added node, which has no backup, starts with the others and keeps its disk.
Control: it is emptied. Right outcome: austin is refused as restored, and munich continues after its retirement."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until


def check_restore(work_directory: Path, node_count: int = 6, drained_indexes: tuple[int, ...] = (-1,)) -> Result:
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
    for index in drained_indexes:
        cluster.run_admin("node drain", nodes[index], "--timeout", 50)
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
    is_refused = wait_until(lambda: any(site["restored_sites"] == ["austin"] for site in cluster.get_status()["sites"]), 30)
    report = cluster.run_admin("status").stdout
    cluster.run_admin("site retire", "austin")
    (cluster.get_mount("munich") / "other").write_text("other" * 100_000)
    cluster.sync_sites(30)
    return Result(is_refused and (cluster.get_mount("munich") / "file").read_text() == "saved", f"{is_refused=}; {report}")


if __name__ == "__main__":
    run_case(check_restore)
