#!/usr/bin/env python3
"""`input`, of 24 MiB, is at both sites, and users fill the disks of munich. austin writes `input.gz`, of 20 MiB, and deletes `input`.
austin is lost as soon as munich has made room, or after 90 s, and is retired. Control: the job keeps `input`.
Right outcome: munich has `input` or `input.gz` in full."""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, wait_until


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 8")
    limit_disks(cluster, "munich")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    contents = [os.urandom(24 * MIB), os.urandom(20 * MIB)]
    (austin / "input").write_bytes(contents[0])
    cluster.sync_sites()
    with contextlib.suppress(OSError):
        for index in range(160):
            (munich / f"filler-{index}").write_bytes(os.urandom(MIB))
    (austin / "input.gz").write_bytes(contents[1])
    if not IS_CONTROL:
        (austin / "input").unlink()

    def get_stored_bytes() -> int:
        return max(node["data"]["stored_bytes"] for node in cluster.get_status()["sites"][1]["nodes"])

    full_bytes = get_stored_bytes()
    wait_until(lambda: get_stored_bytes() < full_bytes - 8 * MIB, 90)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    output = cluster.run_admin("site retire", "austin", "--timeout", 60, timeout=70).stdout
    return Result(any(path.read_bytes() in contents for path in munich.rglob("input*")), f"site retire printed: {output[-300:]}")


run_case(check_retirement, needs_root=True)
