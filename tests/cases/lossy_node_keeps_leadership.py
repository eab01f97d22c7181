#!/usr/bin/env python3
"""A firewall rule drops 5% of the packets that one node of three sends, while a mount creates files in 48 directories.
Right outcome: within 120 s, `status` names that node and no other."""

import ctypes
import os
import time
from pathlib import Path

from common import BINARY, Cluster, MissingRequirementError, Result, run_case, run_command, wait_until

CLONE_NEWNET = 0x40000000
NODE, NODE_GID = "austin-1", 4001


def list_slow_nodes_after_creates(cluster: Cluster, directories: list[Path]) -> list[str]:
    for directory in directories:
        os.mknod(directory / str(time.monotonic_ns()))
        time.sleep(0.015)
    return [node["name"] for node in cluster.get_status()["sites"][0]["nodes"] if node["is_slow"]]


def check_status(work_directory: Path) -> Result:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise MissingRequirementError("cannot create a network namespace")
    run_command("ip", "link", "set", "lo", "up")
    cluster = Cluster(work_directory, "--sites 1")
    directories = [cluster.get_mount("austin") / str(index) for index in range(48)]
    for directory in directories:
        directory.mkdir()
    cluster.run_admin("node ok-to-stop", NODE)
    cluster.run_dev("node kill", NODE)
    run_command(BINARY, "dev", "node", "start", cluster.directory, NODE, group=NODE_GID)
    # The node regains its leaderships in this time.
    time.sleep(10)
    # On input, because TCP repeats a segment at once if its own host has refused to send it.
    run_command(
        "nft",
        "add table ip faults; add chain ip faults output { type filter hook output priority 0; };"
        "add chain ip faults input { type filter hook input priority 0; };"
        f"add rule ip faults output meta skgid {NODE_GID} numgen random mod 100 < 5 meta mark set 1;"
        "add rule ip faults input meta mark 1 drop",
    )
    start_time = time.monotonic()
    is_named = wait_until(lambda: list_slow_nodes_after_creates(cluster, directories) == [NODE], 120)
    return Result(is_named, f"{is_named=} after {time.monotonic() - start_time:.0f} s")


run_case(check_status, commands=["ip", "nft"], needs_root=True)
