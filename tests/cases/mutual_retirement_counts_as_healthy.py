#!/usr/bin/env python3
"""In a partition, the operator of each side retires the other side, which does not answer. The link returns, and munich
is then stopped permanently. Control: only munich is retired.
Right outcome: `status` is never healthy while austin refuses writes."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def run_on_site(cluster: Cluster, command: str, site: str) -> None:
    for index in range(3):
        cluster.run_dev(command, f"{site}-{index}")


def check_status(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    cluster.run_dev("partition", "munich")
    for site in ["munich"] if IS_CONTROL else ["munich", "austin"]:
        run_on_site(cluster, "node pause", site)
        cluster.run_admin("site retire", site)
        run_on_site(cluster, "node resume", site)
    cluster.run_dev("heal")
    time.sleep(6)
    healed_status = cluster.get_status()
    run_on_site(cluster, "node kill", "munich")
    time.sleep(5)
    write = run_command("touch", cluster.get_mount("austin") / "file", check=False)
    verdict = cluster.get_status()["verdict"]
    return Result(
        write.returncode == 0 or "healthy" not in (healed_status["verdict"], verdict),
        f"after the partition: {healed_status['verdict']}, retired_sites={healed_status['retired_sites']}; "
        f"without munich: {verdict}; touch at austin: status={write.returncode} {write.stdout.split(':')[-1]}",
    )


run_case(check_status)
