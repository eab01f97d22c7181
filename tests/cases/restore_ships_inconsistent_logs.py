#!/usr/bin/env python3
"""While austin is cut off, its nodes are backed up in two groups. Between those, a user creates a directory and moves a
replicated file into it. austin is restored from that backup, and the link returns. Control: the user acts before both.
Right outcome: munich, which had no fault, keeps the file under some name, and has a valid tree."""

import time
from collections.abc import Sequence
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

TOPOLOGY_NODES = [f"austin-{index}" for index in range(3)]
DATA_SHARD_NODES = [f"austin-{index}" for index in range(3, 6)]
NODES = TOPOLOGY_NODES + DATA_SHARD_NODES


def run_on_nodes(cluster: Cluster, command: str, nodes: Sequence[str]) -> None:
    for node in nodes:
        cluster.run_dev(command, node)


def back_up_nodes(cluster: Cluster, nodes: Sequence[str], output_directory: Path) -> None:
    run_on_nodes(cluster, "node kill", nodes)
    for node in nodes:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, output_directory / node)
    run_on_nodes(cluster, "node start", nodes)


def check_healthy_site(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --nodes 6 --shards 1 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "result").write_text("result")
    cluster.sync_sites()
    time.sleep(2)
    cluster.run_dev("partition", "austin")
    if not IS_CONTROL:
        back_up_nodes(cluster, TOPOLOGY_NODES, work_directory)
    (austin / "archive").mkdir()
    (austin / "result").rename(austin / "archive/result")
    time.sleep(2)
    back_up_nodes(cluster, NODES if IS_CONTROL else DATA_SHARD_NODES, work_directory)
    run_on_nodes(cluster, "node kill", NODES)
    for node in NODES:
        run_command("rm", "-r", cluster.directory / "data" / node)
        (work_directory / node).rename(cluster.directory / "data" / node)
    run_on_nodes(cluster, "node start", NODES)
    cluster.run_dev("heal")
    cluster.sync_sites(15, check=False)
    paths = [str(path.relative_to(munich)) for path in munich.rglob("result")]
    report = cluster.run_admin("fsck", check=False).stdout
    violations = [line for line in report.splitlines() if line.startswith("munich:")]
    return Result(
        len(paths) == 1 and not violations,
        f"munich has the file at {paths}; violations={violations[:2]}; status is {cluster.get_status()['verdict']}",
    )


run_case(check_healthy_site)
