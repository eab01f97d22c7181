#!/usr/bin/env python3
"""austin-3 was added with `node add`, and austin-0 is down. A firewall rule then separates the administrator from the
site, and the administrator runs `node ok-to-stop austin-3`, and stops that node if the command succeeds.
Control: no firewall rule. Right outcome: the command exits with status 1, so that writes keep their quorum."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

ADMINISTRATOR_GID = 4242
FIREWALL_RULES = f"""
add table inet administrator
add chain inet administrator output {{ type filter hook output priority 0; }}
add rule inet administrator output meta skgid {ADMINISTRATOR_GID} drop
"""


def check_ok_to_stop(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    cluster.run_dev("node add", "austin")
    cluster.run_admin("node remove", "austin-2")
    cluster.run_dev("node kill", "austin-2")
    cluster.run_dev("node kill", "austin-0")
    (cluster.get_mount("austin") / "before").write_bytes(os.urandom(8000))
    if not IS_CONTROL:
        run_command("nft", FIREWALL_RULES)
    check = cluster.run_admin("node ok-to-stop", "austin-3", "--timeout", 3, check=False, group=ADMINISTRATOR_GID)
    if not IS_CONTROL:
        run_command("nft", "delete table inet administrator")
    if check.returncode == 0:
        cluster.run_dev("node kill", "austin-3")
    write = run_command("mkdir", cluster.get_mount("austin") / "after", check=False)
    return Result(
        check.returncode == 1 and write.returncode == 0,
        f"ok-to-stop: status={check.returncode} {check.stdout.splitlines()[-1]!r}; mkdir: status={write.returncode}",
    )


run_case(check_ok_to_stop, commands=["nft"], needs_root=True)
