#!/usr/bin/env python3
"""The disks of two of three nodes are below their reserve, with 6 MiB left, and the site is idle. The operator follows
"A disk is full": three empty nodes are added, and the full ones are then drained too. Control: the disks are not filled.
Right outcome: writes succeed 20 s after the additions, and the drains end within 60 s."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, run_command


def check_writes(work_directory: Path, full_count: int = 2) -> Result:
    cluster = Cluster(work_directory, "--sites 1")
    limit_disks(cluster, "austin")
    mount = cluster.get_mount("austin")
    (mount / "file").write_bytes(os.urandom(MIB))
    names = [f"austin-{index}" for index in range(full_count)]
    for name in [] if IS_CONTROL else names:
        space = os.statvfs(cluster.directory / "data" / name)
        run_command("fallocate", "-l", space.f_bavail * space.f_bsize - 6 * MIB, cluster.directory / "data" / name / "other")
    time.sleep(5)
    for _ in range(3):
        cluster.run_dev("node add", "austin")
    time.sleep(20)

    def count_failures(label: str) -> int:
        commands = (f"mkdir {label}{index} && echo x > {label}{index}/file" for index in range(20))
        return sum(run_command("sh", "-c", command, cwd=mount, check=False).returncode != 0 for command in commands)

    added_failure_count = count_failures("added")
    drains = [subprocess.Popen([BINARY, "node", "drain", "--cluster", cluster.directory, name, "--timeout", "60"]) for name in names]
    statuses = [drain.wait() for drain in drains]
    failure_count = count_failures("drained")
    replica_counts = [node["replica_count"] for node in cluster.get_status()["sites"][0]["nodes"]]
    return Result(
        added_failure_count + failure_count == 0 and not any(statuses),
        f"of 20 writes, {added_failure_count} fail 20 s after the additions, and {failure_count} after the drains, whose statuses are "
        f"{statuses}; replicas by node: {replica_counts}",
    )


if __name__ == "__main__":
    run_case(check_writes, needs_root=True)
