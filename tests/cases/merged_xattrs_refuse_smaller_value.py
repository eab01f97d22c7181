#!/usr/bin/env python3
"""Two sites each give one file 120 KB of extended attributes, so the merge exceeds the limit of 128 KiB. A user then replaces a value
of 60 KB by one byte. Control: only one site sets attributes.
Right outcome: the call succeeds, because it reduces the total."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_smaller_value(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 10")
    path = cluster.get_mount("austin") / "file"
    path.touch()
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    for site in ["austin"] if IS_CONTROL else ["austin", "munich"]:
        for index in range(2):
            os.setxattr(cluster.get_mount(site) / "file", f"user.{site}-{index}", bytes(60_000))
    cluster.run_dev("heal")
    cluster.sync_sites()
    try:
        os.setxattr(path, "user.austin-0", b"1")
    except OSError as error:
        return Result(False, f"setxattr of 1 byte in place of 60,000 failed: {error.strerror}")
    return Result(os.getxattr(path, "user.austin-0") == b"1", "setxattr succeeded")


run_case(check_smaller_value)
