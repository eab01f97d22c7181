#!/usr/bin/env python3
"""The only site has six nodes. austin-3 is stopped while directories are created. austin-4 then loses its disk, austin-5 dies, and
the operator accepts its loss and remounts, as the runbook says. Control: austin-4 keeps its disk.
Right outcome: the site refuses writes, `status` says so, and its tree can be copied with all that was saved before austin-3 stopped."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_tree(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 6 --shards 3")
    mount = cluster.get_mount("austin")
    script = "for i in $(seq 20); do mkdir $0$i $0$i/s; touch $0$i/f $0$i/s/f; done"
    run_command("sh", "-ec", script, "saved", cwd=mount)
    (mount / "saved1/f").write_text("saved" * 100_000)
    time.sleep(1)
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
    is_read_only = "Read-only file system" in errors and not list(mount.glob("new*"))
    is_reported = cluster.get_status()["sites"][0]["restored_sites"] == ["austin"]
    copy = work_directory / "copy"
    run_command("cp", "-a", mount, copy)
    is_copied = len(list(copy.glob("saved*/s/f"))) == 20 and (copy / "saved1/f").read_text() == "saved" * 100_000
    is_passed = is_copied and is_read_only != IS_CONTROL and is_reported != IS_CONTROL
    return Result(is_passed, f"{is_read_only=}, {is_reported=}, {is_copied=}; new calls: {errors[:200]!r}")


run_case(check_tree)
