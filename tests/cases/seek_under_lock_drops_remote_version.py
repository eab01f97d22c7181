#!/usr/bin/env python3
"""An editor has read a file through O_RDWR. Munich saves its own edit. The editor takes flock, calls lseek(SEEK_END), and saves its
buffer without another read. Control: no lseek. Right outcome: both edits exist."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "design").write_bytes(b"base\n")
    descriptor = os.open(austin / "design", os.O_RDWR)
    content = os.read(descriptor, 100)
    cluster.sync_sites()
    (munich / "design").write_bytes(b"base\nmunich\n")
    cluster.sync_sites()
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    if not IS_CONTROL:
        os.lseek(descriptor, 0, os.SEEK_END)
    os.pwrite(descriptor, content + b"austin\n", 0)
    os.close(descriptor)
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("design*")}
    return Result(set(contents.values()) == {b"base\nmunich\n", b"base\naustin\n"}, f"{contents=}")


run_case(check_file)
