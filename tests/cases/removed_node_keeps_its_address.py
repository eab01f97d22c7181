#!/usr/bin/env python3
"""A node is removed and stopped. "To use the machine again, add it under a new name", says the runbook, so the operator
adds a node with the same addresses. Control: other addresses. Right outcome: `node add` succeeds."""

import tomllib
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_addition(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 4 --shards 2")
    cluster.run_admin("node remove", "austin-3")
    cluster.run_dev("node kill", "austin-3")
    node = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]["nodes"][3]
    if IS_CONTROL:
        node = {"address": "127.77.0.1:7100", "data_address": "127.77.0.1:7101"}
    addresses = "--address", node["address"], "--data-address", node["data_address"]
    addition = cluster.run_admin("node add", "--site", "austin", "austin-4", *addresses, check=False)
    return Result(addition.returncode == 0, f"node add: status={addition.returncode} {addition.stdout[-100:]}")


run_case(check_addition)
