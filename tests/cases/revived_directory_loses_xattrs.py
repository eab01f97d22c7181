#!/usr/bin/env python3
"""Austin keeps `project/log` open for appending, and `project` has an extended attribute. Munich runs `rm -r project`, and the
next save recreates both. Control: the save precedes the arrival of the delete.
Right outcome: `project` has its extended attribute."""

import os
import shutil
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_directory_xattrs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "project").mkdir()
    os.setxattr(austin / "project", "user.policy", b"retain")
    descriptor = os.open(austin / "project/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    cluster.sync_sites()
    if IS_CONTROL:
        cluster.run_dev("partition", "austin")
    shutil.rmtree(munich / "project")
    if not IS_CONTROL:
        cluster.sync_sites()
    os.write(descriptor, b"line\n")
    os.close(descriptor)
    cluster.run_dev("heal")
    cluster.sync_sites()
    xattrs = os.listxattr(munich / "project")
    return Result(xattrs == ["user.policy"], f"xattrs={xattrs}")


run_case(check_directory_xattrs)
