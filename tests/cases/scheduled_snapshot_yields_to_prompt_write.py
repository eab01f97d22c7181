#!/usr/bin/env python3
"""A job deletes 100 MiB that a scheduled snapshot holds, and at once writes 100 MiB to disks of 160 MiB.
Right outcome: the site deletes the snapshot, and the write succeeds.
Control: the job writes after a round of collection has measured the snapshot."""

import json
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, limit_disks, run_case, run_command, wait_until

WRITE_SCRIPT = "head -c 100M /dev/urandom > $0"


def check_write(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount, cluster_file = cluster.get_mount("austin"), cluster.directory / "cluster.toml"

    def list_snapshots() -> list[dict]:
        return json.loads(run_command(BINARY, "snapshot", "list", mount, "--json").stdout)

    limit_disks(cluster, "austin")
    run_command("sh", "-c", WRITE_SCRIPT, mount / "old")
    cluster.run_dev("down")
    cluster_file.write_text(cluster_file.read_text().replace("scheduled_snapshots = false\n", ""))
    cluster.run_dev("up")
    assert wait_until(lambda: bool(list_snapshots()), 30)
    (mount / "old").unlink()
    if IS_CONTROL:
        assert wait_until(lambda: any(snapshot["exclusive_bytes"] for snapshot in list_snapshots()), 60)
    write = run_command("sh", "-c", WRITE_SCRIPT, mount / "new", timeout=150, check=False)
    return Result(write.returncode == 0, f"{write.stdout=}, snapshots={list_snapshots()}")


run_case(check_write, needs_root=True)
