#!/usr/bin/env python3
"""In an idle cluster, munich is stopped and backed up, restarted three times, and restored from that backup, which
lacks no operation. austin then writes one file and deletes another. Control: munich keeps its current disks.
Right outcome: munich is refused as restored, or austin's lag returns to 0 and the tombstone is collected."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

NODES = [f"munich-{index}" for index in range(3)]


def run_on_nodes(cluster: Cluster, command: str) -> None:
    for node in NODES:
        cluster.run_dev(command, node)


def is_settled_or_refused(cluster: Cluster) -> bool:
    sites = cluster.get_status()["sites"]
    is_settled = all(site["lag"][0]["data_seconds"] == 0 and site["tombstone_count"] == 0 for site in sites)
    return is_settled or any(site["restored_sites"] for site in sites)


def check_reports(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin = cluster.get_mount("austin")
    (austin / "old").write_text("old")
    cluster.sync_sites()
    time.sleep(2)
    run_on_nodes(cluster, "node kill")
    for node in NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    for _ in range(3):
        run_on_nodes(cluster, "node start")
        cluster.sync_sites()
        time.sleep(1)
        run_on_nodes(cluster, "node kill")
    for node in () if IS_CONTROL else NODES:
        run_command("rm", "-r", cluster.directory / "data" / node)
        (work_directory / node).rename(cluster.directory / "data" / node)
    run_on_nodes(cluster, "node start")
    (austin / "new").write_text("new")
    (austin / "old").unlink()
    is_synchronized = cluster.sync_sites(10, check=False)
    is_passed = wait_until(lambda: is_settled_or_refused(cluster), 40)
    status = cluster.get_status()
    return Result(
        is_passed,
        f"is_synchronized={is_synchronized}; austin has potential_loss={status['sites'][0]['potential_loss']}; "
        f"tombstone counts={[site['tombstone_count'] for site in status['sites']]}; "
        f"problems={[problem['description'] for problem in status['problems']]}",
    )


run_case(check_reports)
