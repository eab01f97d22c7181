#!/usr/bin/env python3
"""Austin keeps `project/log` open for appending, and munich runs `rm -r project`. Austin's three nodes are then paused for
125 s. The mount keeps running, and keeps sending renewals. After the pause, the writer saves.

Control: the pause takes 10 s. Right outcome: the file returns as `project/log`, with its mode and its extended attribute."""

import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_revived_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "project").mkdir()
    descriptor = os.open(austin / "project/log", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    os.setxattr(descriptor, "user.job", b"1")
    cluster.sync_sites()
    time.sleep(3)
    shutil.rmtree(munich / "project")
    cluster.sync_sites()
    time.sleep(10)
    for index in range(3):
        cluster.run_dev("node pause", f"austin-{index}")
    time.sleep(10 if IS_CONTROL else 125)
    for index in range(3):
        cluster.run_dev("node resume", f"austin-{index}")
    time.sleep(15)
    os.write(descriptor, b"line\n")
    os.close(descriptor)
    paths = [path for path in austin.rglob("*") if path.is_file()]
    files = [(str(path.relative_to(austin)), f"{path.stat().st_mode & 0o7777:o}", os.listxattr(path)) for path in paths]
    return Result(files == [("project/log", "644", ["user.job"])], f"files={files}")


run_case(check_revived_file)
