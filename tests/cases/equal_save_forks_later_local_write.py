#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich rewrites it. The editor locks, saves the same bytes as munich, and stays
open. Another mount of austin then rewrites the file, and afterwards a new process on the editor's mount appends a line.
Control: the editor saves other bytes. Right outcome: the two ordered writers of austin leave no conflict copy of their own version (C28)."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"former")
    editor = os.open(austin / "f", os.O_RDWR)
    os.read(editor, 100)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"MUNICH")
    cluster.sync_sites()
    fcntl.flock(editor, fcntl.LOCK_EX)
    os.pwrite(editor, b"EDITOR" if IS_CONTROL else b"MUNICH", 0)
    os.fsync(editor)
    fcntl.flock(editor, fcntl.LOCK_UN)
    (cluster.get_mount("austin", 1) / "f").write_bytes(b"second")
    run_command("sh", "-c", f"echo line >> {austin}/f")
    os.close(editor)
    cluster.sync_sites()
    versions = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(b"second" not in versions.values(), f"{versions=}")


run_case(check_versions)
