#!/usr/bin/env python3
"""In a site of four, another program fills two disks to just below their reserve. Replicas leave them, which gives one of them
some space. Control: the disks are not filled. Right outcome: within 30 s more, the replicas stop moving."""

import os
import subprocess
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, run_command


def count_moves(cluster: Cluster) -> int:
    return sum(path.read_text().count("Learning") for path in (cluster.directory / "logs").glob("austin*"))


def check_moves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 4 --shards 6")
    limit_disks(cluster, "austin")
    script = "mkdir $0; for n in $(seq 300); do ln -s $(head -c 2200 /dev/urandom | base64 -w0) $0/$n; done"
    for writer in [subprocess.Popen(["sh", "-ec", script, f"d{index}"], cwd=cluster.get_mount("austin")) for index in range(24)]:
        writer.wait()
    # The nodes free their logs at first.
    for index in range(4):
        time.sleep(8)
        for name in [] if IS_CONTROL else ["austin-2", "austin-3"]:
            space = os.statvfs(cluster.directory / "data" / name)
            if (length := space.f_bavail * space.f_bsize - 9 * MIB) > 0:
                run_command("fallocate", "-l", length, cluster.directory / "data" / name / f"large{index}")
    time.sleep(30)
    initial_count = count_moves(cluster)
    time.sleep(30)
    move_count = count_moves(cluster) - initial_count
    return Result(move_count == 0, f"{initial_count=}, and in the next 30 s {move_count=}")


run_case(check_moves, needs_root=True)
