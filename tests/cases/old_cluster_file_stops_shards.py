#!/usr/bin/env python3
"""After haifa was added and has written, the machine of austin-0 is restored from an image that predates `site add`:
its data directory and its cluster file. The other two nodes run. Control: the cluster file is the current one.
Right outcome: austin keeps serving calls. The restored node may exit, or refuse to lead."""

import re
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

NODE = "austin-0"


def check_restored_node(work_directory: Path) -> Result:
    cluster, image = Cluster(work_directory, "--sites 2 --shards 2 --wan none"), work_directory / "image"
    cluster.run_dev("node kill", NODE)
    (image / "data").mkdir(parents=True)
    run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / NODE, image / "data")
    cluster.run_dev("node start", NODE)
    cluster.run_dev("site add", "haifa")
    (cluster.get_mount("haifa") / "first").mkdir()
    cluster.sync_sites()
    # `dev site add` can change ports, so the old cluster file is derived from the current one.
    cluster.run_admin("certificate export", "--to", image, f"node-{NODE}")
    if not IS_CONTROL:
        tables = re.split(r"(?m)^(?=\[)", (image / "cluster.toml").read_text())
        (image / "cluster.toml").write_text("".join(table for table in tables if 'name = "haifa' not in table))
    cluster.run_dev("node kill", NODE)
    subprocess.Popen([BINARY, "server", "--cluster", image, "--node", NODE], stderr=subprocess.DEVNULL)
    time.sleep(12)
    check = cluster.run_admin("node ok-to-stop", "austin-1", "--timeout", 3, check=False)
    write = run_command("mkdir", cluster.get_mount("austin") / "second", check=False)
    actions = [problem["action"] for problem in cluster.get_status()["problems"] if problem["sites"] == ["austin"]]
    return Result(
        write.returncode == 0,
        f"mkdir: status={write.returncode}; ok-to-stop austin-1: status={check.returncode}; actions={actions}",
    )


run_case(check_restored_node)
