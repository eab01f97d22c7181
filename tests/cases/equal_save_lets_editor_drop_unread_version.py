#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich changes its second field. The editor locks, and saves the unchanged first
field. It then removes the second: after reading back the first, through a new descriptor, or by `truncate` of the path.
Control: the first save changes that field. Right outcome: a version still has the bytes of munich, which nobody at austin has read (B27)."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def write_after_read(descriptor: int, _path: Path) -> None:
    os.pread(descriptor, 6, 0)
    os.pwrite(descriptor, b"AUSTIN", 7)


def write_after_open(_descriptor: int, path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    os.pwrite(descriptor, b"AUSTIN", 7)
    os.close(descriptor)


def truncate_path(_descriptor: int, path: Path) -> None:
    os.truncate(path, 6)


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    versions = {}
    for edit_file in write_after_read, write_after_open, truncate_path:
        name = edit_file.__name__
        (austin / name).write_bytes(b"header former")
        editor = os.open(austin / name, os.O_RDWR)
        os.read(editor, 100)
        cluster.sync_sites()
        (munich / name).write_bytes(b"header MUNICH")
        cluster.sync_sites()
        fcntl.flock(editor, fcntl.LOCK_EX)
        os.pwrite(editor, b"HEADER" if IS_CONTROL else b"header", 0)
        os.fsync(editor)
        edit_file(editor, austin / name)
        os.close(editor)
        cluster.sync_sites()
        versions[name] = sorted(path.read_bytes() for path in munich.glob(f"{name}*"))
    return Result(all(b"header MUNICH" in contents for contents in versions.values()), f"{versions=}")


run_case(check_versions)
