#!/usr/bin/env python3
"""`node add` is interrupted for three nodes in turn while the site is down. Control: the site runs.
Right outcome: the site can be mounted afterwards, and the same commands then succeed."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_additions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1")
    stopped_nodes = [] if IS_CONTROL else list(cluster.get_node_pids())

    def add_nodes(timeout: float) -> list[int]:
        addresses = {f"austin-{index}": (f"127.0.0.1:{700 + index}", f"127.0.0.1:{800 + index}") for index in range(3, 6)}
        return [
            cluster.run_admin(
                "node add", "--site", "austin", name, "--address", metadata, "--data-address", data,
                timeout=timeout, check=False,
            ).returncode
            for name, (metadata, data) in addresses.items()
        ]

    for node in stopped_nodes:
        cluster.run_dev("node kill", node)
    add_nodes(3)
    for node in stopped_nodes:
        cluster.run_dev("node start", node)
    mount = work_directory / "new-mount"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount)
    statuses = add_nodes(40)
    return Result(not any(statuses), f"{statuses=}")


run_case(check_additions)
