#!/usr/bin/env python3
"""A job at munich has a file open with O_RDWR and holds its exclusive lock. A racing write at austin makes the job's version a
conflict copy. A user at munich renames that copy, and then removes the file, so the job continues in the copy. A second job
on another mount of munich tries to lock the copy. Control: the user removes the file before renaming the copy.
Right outcome: the second job gets no lock, and the first job's next write is saved in the copy."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def try_lock(path: Path) -> bool:
    with path.open("ab") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True


def check_lock(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    austin, munich, other_mount = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    (austin / "data").write_bytes(b"first\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    descriptor = os.open(munich / "data", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"munich\n")
    os.fsync(descriptor)
    (austin / "data").write_bytes(b"austin\n")
    cluster.run_dev("heal")
    cluster.sync_sites()

    (copy,) = other_mount.glob("data.conflict-*")
    if IS_CONTROL:
        (other_mount / "data").unlink()
    copy.rename(other_mount / "kept")
    (other_mount / "data").unlink(missing_ok=True)
    has_second_holder = try_lock(other_mount / "kept")
    try:
        os.write(descriptor, b"later\n")
        os.fsync(descriptor)
        outcome = "succeeded"
    except OSError as error:
        outcome = f"failed with {error.strerror}"
    content = (other_mount / "kept").read_bytes()
    return Result(
        not has_second_holder and outcome == "succeeded" and content == b"munich\nlater\n",
        f"has_second_holder={has_second_holder}; the first holder's save {outcome}; the copy has {content!r}",
    )


run_case(check_lock)
