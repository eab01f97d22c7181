#!/usr/bin/env python3
"""austin-1 and austin-2 cannot reach each other, which the site tolerates. The administrator runs `node ok-to-stop
austin-0`, and stops that node if the command succeeds. Control: no link is broken.
Right outcome: `status` reports the link. The command fails, or the site still accepts a `mkdir` after the stop."""

import time
import tomllib
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

FIRST_GID = 4240


def cut_link(cluster: Cluster) -> None:
    """The firewall identifies the sender of a packet by the gid of its process."""
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]["nodes"]
    run_command("nft", "add table inet cut; add chain inet cut output { type filter hook output priority 0; }")
    for source, target in (1, 2), (2, 1):
        ports = ",".join(nodes[target][key].split(":")[1] for key in ("address", "data_address"))
        run_command("nft", f"add rule inet cut output meta skgid {FIRST_GID + source} tcp dport {{ {ports} }} drop")


def check_ok_to_stop(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    for index in 1, 2:
        cluster.run_dev("node kill", f"austin-{index}")
        run_command(BINARY, "dev", "node", "start", cluster.directory, f"austin-{index}", group=FIRST_GID + index)
        time.sleep(2)
        cluster.run_admin("node ok-to-stop", "austin-0")
    if not IS_CONTROL:
        cut_link(cluster)
    time.sleep(15)
    summary = cluster.get_status()["summary"]
    is_reported = IS_CONTROL or "links are down" in summary
    check = cluster.run_admin("node ok-to-stop", "austin-0", "--timeout", 5, check=False)
    if check.returncode == 0:
        cluster.run_dev("node kill", "austin-0")
    write = run_command("mkdir", cluster.get_mount("austin") / "after", check=False)
    return Result(
        is_reported and write.returncode == 0,
        f"status: {summary!r}; ok-to-stop: {check.stdout.splitlines()[-1]!r}; mkdir: status={write.returncode}",
    )


run_case(check_ok_to_stop, commands=["nft"], needs_root=True)
