#!/usr/bin/env python3
"""Two sites write one file concurrently. After the merge, a user removes one extended attribute of the file and overwrites another.
Control: the user first calls `utime` on the conflict copy.
Right outcome: the conflict copy keeps its extended attributes. It follows only the owner, group and mode of its file."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

XATTRS = {"user.checksum": b"old", "user.project": b"alpha"}


def read_xattrs(path: Path) -> dict[str, bytes]:
    return {name: os.getxattr(path, name) for name in os.listxattr(path)}


def check_copy_xattrs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "file").write_text("base")
    for name, value in XATTRS.items():
        os.setxattr(austin / "file", name, value)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    (austin / "file").write_text("austin")
    (munich / "file").write_text("munich")
    cluster.run_dev("heal")
    cluster.sync_sites()
    (copy,) = austin.glob("file.conflict-*")
    assert read_xattrs(copy) == XATTRS, f"{copy.name} has {read_xattrs(copy)} after the merge"
    if IS_CONTROL:
        os.utime(copy)
    os.removexattr(austin / "file", "user.project")
    os.setxattr(austin / "file", "user.checksum", b"new")
    cluster.sync_sites()
    actual = [read_xattrs(mount / copy.name) for mount in (austin, munich)]
    return Result(actual == [XATTRS, XATTRS], f"the conflict copy has {actual}; expected {XATTRS}")


run_case(check_copy_xattrs)
