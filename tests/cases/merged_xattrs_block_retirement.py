#!/usr/bin/env python3
"""Two sites each give one file 80 KB of extended attributes, so the merge exceeds the limit of 128 KiB. munich overwrites the file, runs
`chmod 755`, and is lost before the data arrives. Control: only one site sets attributes.
Right outcome: `site retire` succeeds, and the file has its old content and all its attributes."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    path, remote_path = (cluster.get_mount(site) / "file" for site in ["austin", "munich"])
    path.write_text("old")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    for site in ["austin"] if IS_CONTROL else ["austin", "munich"]:
        for index in range(2):
            os.setxattr(cluster.get_mount(site) / "file", f"user.{site}-{index}", bytes(40_000))
    cluster.run_dev("heal")
    cluster.sync_sites()
    expected_names = sorted(os.listxattr(path))
    remote_path.write_bytes(os.urandom(20 * MIB))
    remote_path.chmod(0o755)
    assert wait_until(lambda: path.stat().st_mode & 0o111 != 0, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    retirement = cluster.run_admin("site retire", "munich", "--timeout", 20, check=False)
    is_restored = retirement.returncode == 0 and path.read_text() == "old" and sorted(os.listxattr(path)) == expected_names
    return Result(is_restored, f"status {retirement.returncode}; names {sorted(os.listdir(path.parent))}; {retirement.stdout[-400:]}")


run_case(check_retirement)
