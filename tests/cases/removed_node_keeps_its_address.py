#!/usr/bin/env python3
"""A node is removed and stopped. "To use the machine again, add it under a new name", says the runbook, so the operator
adds a node with the same addresses. Control: other addresses. Right outcome: `node add` succeeds, and the node gets
replicas. The same addresses are then refused."""

import subprocess
import tomllib
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until


def check_addition(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 4 --shards 2")
    cluster.run_admin("node remove", "austin-3")
    cluster.run_dev("node kill", "austin-3")
    node = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]["nodes"][3]
    if IS_CONTROL:
        node = {"address": "127.77.0.1:7100", "data_address": "127.77.0.1:7101"}
    addresses = "--address", node["address"], "--data-address", node["data_address"]
    addition = cluster.run_admin("node add", "--site", "austin", "austin-4", *addresses, check=False)
    if addition.returncode != 0:
        return Result(False, f"node add: status={addition.returncode} {addition.stdout[-100:]}")
    subprocess.Popen([BINARY, "server", "--node", "austin-4", "--cluster", cluster.directory], stderr=subprocess.DEVNULL)
    is_active = wait_until(lambda: cluster.run_admin("node drain", "austin-0", check=False).returncode == 0, 60)
    duplicate = cluster.run_admin("node add", "--site", "austin", "austin-5", *addresses, check=False)
    is_refused = "duplicate address" in duplicate.stdout
    return Result(is_active and is_refused, f"is_active={is_active}; is_refused={is_refused} for a second node")


run_case(check_addition)
