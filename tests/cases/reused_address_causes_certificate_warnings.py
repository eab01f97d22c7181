#!/usr/bin/env python3
"""A node is removed, and a new one is added with its addresses. Control: other addresses.
Right outcome: on the healthy cluster, commands print no certificate error."""

import subprocess
import time
import tomllib
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case


def check_warnings(work_directory: Path) -> Result:
    cluster, log_path = Cluster(work_directory, "--sites 1 --nodes 4 --shards 2"), work_directory / "austin-4.log"
    cluster.run_admin("node remove", "austin-0")
    cluster.run_dev("node kill", "austin-0")
    node = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]["nodes"][0]
    if IS_CONTROL:
        node = {"address": "127.0.0.1:7100", "data_address": "127.0.0.1:7101"}
    cluster.run_admin("node add", "--site", "austin", "austin-4", "--address", node["address"], "--data-address", node["data_address"])
    subprocess.Popen([BINARY, "server", "--node", "austin-4", "--cluster", cluster.directory], stderr=log_path.open("w"))
    time.sleep(20)
    outputs = {command: cluster.run_admin(command, check=False).stdout for command in ("status", "fsck", "sync", "conflicts list --site austin")}
    outputs |= {"ok-to-stop": cluster.run_admin("node ok-to-stop", "austin-1", check=False).stdout}
    warnings = {name: [line for line in output.splitlines() if "WARN" in line or "certificate" in line] for name, output in outputs.items()}
    return Result(not any(warnings.values()), str({name: (len(lines), lines[0]) for name, lines in warnings.items() if lines}))


run_case(check_warnings)
