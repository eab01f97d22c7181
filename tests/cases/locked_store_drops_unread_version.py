#!/usr/bin/env python3
"""An editor at austin has read a file without a lock and mapped it, and munich rewrites it. The editor locks, and copies its old buffer into
the mapping. Control: it uses `pwrite`. Right outcome: a version still has the bytes of munich, which nobody at austin has read."""

import fcntl
import mmap
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"former")
    editor = os.open(austin / "f", os.O_RDWR)
    buffer = os.read(editor, 100).upper()
    mapping = mmap.mmap(editor, 0)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"MUNICH")
    cluster.sync_sites()
    fcntl.flock(editor, fcntl.LOCK_EX)
    os.pwrite(editor, buffer, 0) if IS_CONTROL else mapping.write(buffer)
    mapping.flush()
    mapping.close()
    os.close(editor)
    cluster.sync_sites()
    versions = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(b"MUNICH" in versions.values(), f"{versions=}")


run_case(check_versions)
