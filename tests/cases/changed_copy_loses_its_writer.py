#!/usr/bin/env python3
"""A process at austin keeps two logs open. Munich writes both concurrently, so austin's versions become conflict copies. A user appends
to one copy and renames the other, and then renames each over its log. The process appends and calls `fsync`.
Control: the copies are only renamed over the logs.
Right outcome: each log has all saved lines."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def save_line(descriptor: int, line: bytes) -> None:
    os.write(descriptor, line)
    os.fsync(descriptor)


def check_later_saves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    expected = {"appended": b"1\n2\n" if IS_CONTROL else b"1\nuser\n2\n", "renamed": b"1\n2\n"}
    descriptors = {name: os.open(austin / name, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for name in expected}
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    for name, descriptor in descriptors.items():
        save_line(descriptor, b"1\n")
        (munich / name).write_bytes(b"stray write\n")
    cluster.run_dev("heal")
    cluster.sync_sites()
    copies = {name: next(austin.glob(f"{name}.conflict-austin-*")) for name in expected}
    if not IS_CONTROL:
        with open(copies["appended"], "ab") as copy:
            copy.write(b"user\n")
        copies["renamed"] = copies["renamed"].rename(austin / "temporary")
    for name, descriptor in descriptors.items():
        copies[name].rename(austin / name)
        save_line(descriptor, b"2\n")
    cluster.sync_sites()
    tree = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(tree == expected, f"tree={tree}")


run_case(check_later_saves)
