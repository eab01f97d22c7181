#!/usr/bin/env python3
"""A mount's process runs in a PID namespace of its own. An editor outside it reads a file without a lock, and calls lseek(SEEK_END) under one.
munich then saves an edit. The editor locks again, and saves its old buffer. Control: the mount shares the namespace.
Right outcome: both edits exist."""

import fcntl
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
    (austin / "design").write_bytes(b"base\n")
    editor = os.open(austin / "design", os.O_RDWR)
    buffer = os.read(editor, 100)
    fcntl.flock(editor, fcntl.LOCK_EX)
    os.lseek(editor, 0, os.SEEK_END)
    fcntl.flock(editor, fcntl.LOCK_UN)
    cluster.sync_sites()
    (munich / "design").write_bytes(b"base\nmunich\n")
    cluster.sync_sites()
    fcntl.flock(editor, fcntl.LOCK_EX)
    os.pwrite(editor, buffer + b"austin\n", 0)
    os.close(editor)
    cluster.sync_sites()
    versions = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(set(versions.values()) == {b"base\nmunich\n", b"base\naustin\n"}, f"{versions=}")


run_case(check_versions, commands=["unshare"], needs_root=True)
