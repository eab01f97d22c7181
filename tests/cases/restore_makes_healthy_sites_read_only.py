#!/usr/bin/env python3
"""The six nodes of austin are backed up one at a time, each in a short stop, while munich and bengaluru write.
austin writes, is restored from that backup, and is retired. Control: all six are backed up in one stop.
Right outcome: only austin is refused as restored. The other sites accept writes before and after its retirement."""

import time
from collections.abc import Sequence
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

# The data shard is on nodes 3 to 5, and the topology shard on nodes 0 to 2.
NODES = [f"austin-{index}" for index in reversed(range(6))]
HEALTHY_SITES = "munich", "bengaluru"


def run_on_nodes(cluster: Cluster, command: str, nodes: Sequence[str]) -> None:
    for node in nodes:
        cluster.run_dev(command, node)


def create_files(cluster: Cluster, name: str) -> list[str]:
    """Creates a file at each of HEALTHY_SITES, and returns the errors."""
    paths = {site: cluster.get_mount(site) / f"{name}-{site}" for site in HEALTHY_SITES}
    processes = {site: run_command("touch", path, check=False) for site, path in paths.items()}
    return [f"{site}:{each.stdout.split(':')[-1].rstrip()}" for site, each in processes.items() if each.returncode]


def check_healthy_sites(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --nodes 6 --shards 1 --wan none")
    for nodes in [NODES] if IS_CONTROL else [[node] for node in NODES]:
        assert not create_files(cluster, nodes[0]), "a write failed before the restore"
        cluster.sync_sites()
        run_on_nodes(cluster, "node kill", nodes)
        for node in nodes:
            run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
        run_on_nodes(cluster, "node start", nodes)
        time.sleep(2)
    (cluster.get_mount("austin") / "after-backup").touch()
    cluster.sync_sites()
    time.sleep(3)
    run_on_nodes(cluster, "node kill", NODES)
    for node in NODES:
        run_command("rm", "-r", cluster.directory / "data" / node)
        (work_directory / node).rename(cluster.directory / "data" / node)
    run_on_nodes(cluster, "node start", NODES)
    for index in range(3):
        time.sleep(4)
        errors = create_files(cluster, f"restored-{index}")
    problems = cluster.get_status()["problems"]
    refused_sites = [site for each in problems if "refused as" in each["description"] for site in each["sites"]]
    run_on_nodes(cluster, "node kill", NODES)
    retirement = cluster.run_admin("site retire", "austin", "--timeout", 10, check=False)
    time.sleep(3)
    later_errors = create_files(cluster, "retired")
    return Result(
        refused_sites == ["austin"] and not errors and retirement.returncode == 0 and not later_errors,
        f"refused_sites={refused_sites}; errors={errors}; site retire austin: {retirement.stdout}; "
        f"later_errors={later_errors}",
    )


run_case(check_healthy_sites)
