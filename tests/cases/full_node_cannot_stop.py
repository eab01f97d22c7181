#!/usr/bin/env python3
"""The disk of austin-0 is full, and the other two nodes are healthy and hold all data. The operator asks
`node ok-to-stop austin-0` before giving it a larger disk. Control: the disk is large enough.
Right outcome: `ok-to-stop` succeeds within 30 s, because the other nodes are up, have space and have caught up."""

import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command

DISK_MIB = 512 if IS_CONTROL else 128
FIRST_PROBE_SECONDS = 5


def limit_disk(cluster: Cluster, node_name: str) -> None:
    cluster.run_dev("down")
    directory = cluster.directory / "data" / node_name
    copy = directory.rename(cluster.directory / "copy")
    directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}M", "tmpfs", directory)
    run_command("cp", "-a", f"{copy}/.", directory)
    shutil.rmtree(copy)
    cluster.run_dev("up")


def check_ok_to_stop(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1")
    limit_disk(cluster, "austin-0")
    time.sleep(8)
    cluster.run_admin("node ok-to-stop", "austin-0")
    (cluster.get_mount("austin") / "layout").write_bytes(os.urandom(160 * MIB))
    time.sleep(FIRST_PROBE_SECONDS)
    command = cluster.run_admin("node ok-to-stop", "austin-0", "--timeout", 30, check=False)
    problems = [problem["description"] for problem in cluster.get_status()["problems"]]
    return Result(command.returncode == 0, f"ok-to-stop: {command.stdout[-200:]}; problems={problems}")


run_case(check_ok_to_stop, needs_root=True)
