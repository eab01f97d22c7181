#!/usr/bin/env python3
"""The administrator's machine, which is the group 4242 here, cannot reach one node that leads a shard. All nodes and mounts reach
each other. Control: nothing is blocked. Needs a private network namespace.
Right outcome: `status` says that no leader answers this machine, and not that the shard has none."""

import re
import tomllib
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

ADMINISTRATOR_GID = 4242


def check_status(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 6")
    node = tomllib.loads((cluster.directory / "cluster.toml").read_text())["sites"][0]["nodes"][0]
    ports = ", ".join(re.findall(r"127\.0\.0\.1:(\d+)", str(node)))
    run_command("nft", "add table inet status_case; add chain inet status_case output { type filter hook output priority 0; }")
    try:
        if not IS_CONTROL:
            run_command("nft", f"add rule inet status_case output meta skgid {ADMINISTRATOR_GID} th dport {{ {ports} }} drop")
        output = cluster.run_admin("status", group=ADMINISTRATOR_GID, check=False).stdout
        for index in range(30):
            (cluster.get_mount("austin") / str(index)).mkdir()
    finally:
        run_command("nft", "delete table inet status_case")
    return Result(IS_CONTROL != ("no leader answers from this machine" in output), f"30 mkdir calls succeeded; {output}")


run_case(check_status, commands=["nft"], needs_root=True)
