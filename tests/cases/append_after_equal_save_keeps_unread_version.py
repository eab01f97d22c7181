#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich rewrites it. The editor locks, and saves the same bytes as munich.
A new process on its mount or on another appends a line. The editor then overwrites the bytes of munich.
Control: there is no append. Right outcome: a version still has the bytes of munich, which nobody at austin has read."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    suffix, contents = b"" if IS_CONTROL else b"line\n", []
    for mount_index, name in enumerate(("same", "other")):
        (austin / name).write_bytes(b"header former")
        editor = os.open(austin / name, os.O_RDWR)
        os.read(editor, 100)
        cluster.sync_sites()
        (munich / name).write_bytes(b"header MUNICH")
        cluster.sync_sites()
        fcntl.flock(editor, fcntl.LOCK_EX)
        os.pwrite(editor, b"header", 0)
        os.fsync(editor)
        if not IS_CONTROL:
            run_command("sh", "-c", f"echo line >> {cluster.get_mount('austin', mount_index) / name}")
        os.pwrite(editor, b"AUSTIN", 7)
        os.close(editor)
        cluster.sync_sites()
        contents.append(sorted(path.read_bytes() for path in munich.glob(f"{name}*")))
    return Result(contents == [[b"header AUSTIN" + suffix, b"header MUNICH" + suffix]] * 2, f"{contents=}")


run_case(check_versions)
