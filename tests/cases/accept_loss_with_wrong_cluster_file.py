#!/usr/bin/env python3
"""An administrator's cluster file lists the added nodes austin-3 and austin-4 in the opposite order. Both are down after a
crash of all nodes, and that administrator accepts the loss of austin-4. Control: the cluster file is the current one.
Right outcome: the log of austin-3 is not given up, so shards still wait for it."""

import re
import shutil
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until


def check_refusal(work_directory: Path) -> Result:
    cluster, directory = Cluster(work_directory, "--sites 1 --shards 6"), work_directory / "administrator"
    for _ in range(2):
        cluster.run_dev("node add", "austin")
    cluster.run_admin("node drain", "austin-4")
    assert wait_until(lambda: cluster.get_status()["verdict"] == "healthy", 90), "the replicas still move"
    shutil.copytree(cluster.directory / "certificates", directory / "certificates")
    *tables, third, fourth = re.split(r"(?m)^(?=\[)", (cluster.directory / "cluster.toml").read_text())
    (directory / "cluster.toml").write_text("\n".join([*tables, third, fourth] if IS_CONTROL else [*tables, fourth, third]))

    cluster.kill_nodes([f"austin-{index}" for index in range(5)])
    time.sleep(1)
    for index in range(3):
        cluster.run_dev("node start", f"austin-{index}")
    assert wait_until(lambda: "wait for austin-3" in cluster.run_admin("status").stdout, 60), "no shard waits"
    process = run_command(BINARY, "node", "accept-loss", "--cluster", directory, "austin-4", check=False)
    is_waiting = wait_until(lambda: "wait for austin-3" in cluster.run_admin("status").stdout, 30)
    return Result(process.returncode != 0 and is_waiting, f"status={process.returncode} {process.stdout[-300:]}")


run_case(check_refusal)
