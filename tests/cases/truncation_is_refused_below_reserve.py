#!/usr/bin/env python3
"""Another program takes the disks of a site below their reserve. Once `status` reports that, a user empties a closed log
of 40 MiB to free space, as `: > log` and logrotate do. Control: the user removes the log.
Right outcome: the call succeeds, as in truncation_fails_on_full_disk.py, where only the disk of the chunks is full."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, reduce_free_space, run_case, run_command, wait_until

AVAILABLE_BYTES = 8 * MIB
COMMANDS = ["rm log"] if IS_CONTROL else [": > log", "truncate --size 0 log"]


def check_truncation(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    limit_disks(cluster, "austin")
    mount = cluster.get_mount("austin")
    (mount / "log").write_bytes(os.urandom(40 * MIB))
    for directory in (cluster.directory / "data").glob("austin-*"):
        reduce_free_space(directory, AVAILABLE_BYTES)
    if not wait_until(lambda: "metadata disk full" in cluster.run_admin("status", check=False).stdout, 20):
        raise RuntimeError("`status` does not report a full disk")
    # Exceeds the interval at which the other nodes query their disks.
    time.sleep(3)

    results = [run_command("sh", "-c", command, cwd=mount, check=False) for command in COMMANDS]
    errors = [result.stdout.strip() for result in results if result.returncode != 0]
    sizes = [path.stat().st_size for path in mount.iterdir()]
    return Result(not errors and not any(sizes), f"{errors=}; {sizes=}")


run_case(check_truncation, commands=["mount", "fallocate", "truncate"], needs_root=True)
