#!/usr/bin/env python3
"""One shard holds 1.1 GB of small files, its disks have 250 MiB left, and `rm -r` deletes everything. Control: 2 GiB are left.
Right outcome: no deletion fails, and the site then accepts new files."""

import os
import subprocess
import time
from pathlib import Path

import common
from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until
from loop_disks import move_to_loop_disks

common.CASE_TIMEOUT_SECONDS = 1500
FILE_BYTES = 4000
TREE_COUNT, FILES_PER_TREE = 64, 4300


def get_available_mib(directory: Path) -> int:
    usage = os.statvfs(directory)
    return usage.f_bavail * usage.f_frsize // MIB


def can_create(path: Path) -> bool:
    return run_command("mkdir", "-p", path, check=False).returncode == 0


def check_removal(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    directories = move_to_loop_disks(cluster, work_directory)
    mounts = [cluster.get_mount("austin", index) for index in range(2)]
    (mounts[0] / "tree0").mkdir()
    for index in range(FILES_PER_TREE):
        (mounts[0] / "tree0" / str(index)).write_bytes(os.urandom(FILE_BYTES))
    for index in range(1, TREE_COUNT):
        run_command(BINARY, "clone", mounts[0] / "tree0", mounts[0] / f"tree{index}")
    time.sleep(25)  # The nodes become idle, and trim their logs.
    for directory in directories:
        ballast_mib = get_available_mib(directory) - (2048 if IS_CONTROL else 250)
        run_command("fallocate", "-l", ballast_mib * MIB, directory / "ballast")
    time.sleep(2)
    start = time.monotonic()
    jobs = [subprocess.Popen(["rm", "-r", mounts[index % 2] / f"tree{index}"], stderr=subprocess.PIPE) for index in range(TREE_COUNT)]
    for job in jobs:
        os.set_blocking(job.stderr.fileno(), False)
    errors = b""
    while not errors and any(job.poll() is None for job in jobs):
        time.sleep(3)
        errors = b"".join(job.stderr.readline() for job in jobs)
        print(round(time.monotonic() - start), [get_available_mib(directory) for directory in directories], flush=True)
    for job in jobs:
        job.kill()
    has_recovered = wait_until(lambda: can_create(mounts[0] / "new"), 90)
    print(cluster.run_admin("status", check=False).stdout)
    available_mib = [get_available_mib(directory) for directory in directories]
    summary = f"first error: {errors.splitlines()[:1]}; has_recovered={has_recovered} within 90 s; available_mib={available_mib}"
    return Result(not errors and has_recovered, summary)


run_case(check_removal, commands=("mkfs.ext4", "fallocate"), needs_root=True)
