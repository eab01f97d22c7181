#!/usr/bin/env python3
"""A mount's process runs in a PID namespace of its own. An editor outside it has read and mapped a file, and munich rewrites it. The editor locks,
and copies its old buffer into the mapping. Control: the mount shares the namespace. Right outcome: a version still has the bytes of munich."""

import fcntl
import mmap
import os
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = work_directory / "container", cluster.get_mount("munich")
    austin.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", austin]
    subprocess.Popen(([] if IS_CONTROL else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(austin.is_mount, 20)
    (austin / "f").write_bytes(b"former")
    editor = os.open(austin / "f", os.O_RDWR)
    buffer = os.read(editor, 100).upper()
    mapping = mmap.mmap(editor, 0)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"MUNICH")
    cluster.sync_sites()
    fcntl.flock(editor, fcntl.LOCK_EX)
    mapping.write(buffer)
    mapping.flush()
    mapping.close()
    os.close(editor)
    cluster.sync_sites()
    versions = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(b"MUNICH" in versions.values(), f"{versions=}")


run_case(check_versions, commands=["unshare"], needs_root=True)
