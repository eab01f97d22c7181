#!/usr/bin/env python3
"""A job at munich has a file open, and a racing write at austin makes its version a conflict copy. A program on another mount of munich opens that
copy. Both write one byte, and a user renames the copy over the file before they close it. Control: the program writes after the job's `close`.
Right outcome: munich has one file with all the edits, and no call fails."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_files(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    austin, munich, other_mount = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    (austin / "data").write_bytes(b"...")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    descriptor = os.open(munich / "data", os.O_WRONLY)
    os.pwrite(descriptor, b"a", 0)
    os.fsync(descriptor)
    (austin / "data").write_bytes(b"austin")
    cluster.run_dev("heal")
    cluster.sync_sites()
    (copy,) = other_mount.glob("data.conflict-*")
    other_descriptor = os.open(copy, os.O_WRONLY)
    os.pwrite(descriptor, b"b", 1)
    if not IS_CONTROL:
        os.pwrite(other_descriptor, b"c", 2)
    copy.rename(other_mount / "data")
    try:
        os.close(descriptor)
        if IS_CONTROL:
            os.pwrite(other_descriptor, b"c", 2)
        os.close(other_descriptor)
    except OSError as error:
        return Result(False, f"a writer is fenced: {error.strerror}")
    contents = [path.read_bytes() for path in sorted(other_mount.glob("data*"))]
    return Result(contents == [b"abc"], f"{contents=}")


run_case(check_files)
