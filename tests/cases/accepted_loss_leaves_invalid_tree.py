#!/usr/bin/env python3
"""The only site has six nodes. austin-3 is stopped while directories are created. austin-4 then loses its disk, austin-5 dies, and
the operator accepts its loss and remounts, as the runbook says. Control: austin-4 keeps its disk.
Right outcome: writes may be lost, but the site "continues": `fsck` passes, and new directories accept files."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_tree(work_directory: Path, needs_valid_tree: bool = True) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 6 --shards 3")
    mount = cluster.get_mount("austin")
    script = "for i in $(seq 20); do mkdir $0$i $0$i/s; touch $0$i/f $0$i/s/f; done"
    cluster.stop_node("austin-3")
    run_command("sh", "-ec", script, "old", cwd=mount)
    cluster.kill_nodes(["austin-4", "austin-5"])
    cluster.run_dev("node kill", "austin-4")
    if not IS_CONTROL:
        cluster.run_dev("node wipe", "austin-4")
    for name in "austin-3", "austin-4":
        cluster.run_dev("node start", name)
    time.sleep(6)
    cluster.run_admin("node accept-loss", "austin-5")
    time.sleep(5)
    run_command("fusermount3", "-u", mount)
    run_command(BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--log-file", work_directory / "log", mount)
    errors = run_command("sh", "-c", script, "new", cwd=mount, check=False).stdout
    check = cluster.run_admin("fsck", check=False)
    is_passed = not errors and (check.returncode == 0 or not needs_valid_tree)
    return Result(is_passed, f"fsck: {check.stdout[:220]}; new calls: {errors[:200]!r}")


if __name__ == "__main__":
    run_case(check_tree)
