#!/usr/bin/env python3
"""The metadata disks are below their reserve, and one node is down. Jobs repeat a create that gives ENOSPC. Control: all nodes run.
Right outcome: deletions keep working, because the log of the refusals does not use up the reserve."""

import errno
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, run_command
from loop_disks import move_to_loop_disks


def repeat_create(path: Path) -> None:
    while True:
        try:
            os.mknod(path)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                time.sleep(1)


def get_available_bytes(directory: Path) -> int:
    usage = os.statvfs(directory)
    return usage.f_bavail * usage.f_frsize


def check_deletions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    directories = move_to_loop_disks(cluster, work_directory)
    mounts = [cluster.get_mount("austin", index) for index in range(2)]
    for index in range(8):
        (mounts[0] / f"job{index}").mkdir()
    for index in range(40):
        (mounts[0] / f"old{index}").touch()
    for directory in directories:
        run_command("fallocate", "-l", get_available_bytes(directory) - 250 * MIB, directory / "ballast")
    if not IS_CONTROL:
        cluster.run_dev("node kill", "austin-2")
    time.sleep(3)
    for index in range(8):
        PROCESS_CONTEXT.Process(target=repeat_create, args=(mounts[index % 2] / f"job{index}" / "new",)).start()
    for index in range(32):
        time.sleep(5)
        available_mib = [get_available_bytes(directory) // MIB for directory in directories]
        try:
            (mounts[0] / f"old{index}").unlink()
        except OSError as error:
            return Result(False, f"after {5 * index + 5} s of refused creates: {error}; available_mib={available_mib}")
    return Result(True, f"all deletions succeeded; available_mib={available_mib}")


run_case(check_deletions, commands=("mkfs.ext4", "fallocate"), needs_root=True)
