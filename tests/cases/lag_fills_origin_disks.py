#!/usr/bin/env python3
"""Each node of austin has a disk of 384 MiB. austin saves one file of 70 MiB, which takes 2 minutes on the link of 5 Mbit/s.
Meanwhile a job saves and deletes a scratch file of 4 MiB each second. There is no fault, and at most 74 MiB are live.
Control: the file of 70 MiB is not saved.
Right outcome: no save fails with ENOSPC."""

import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command

SCRATCH_COUNT = 100


def limit_disks(cluster: Cluster, site: str) -> None:
    cluster.run_dev("down")
    for directory in list((cluster.directory / "data").glob(f"{site}-*")):
        copy = directory.rename(cluster.directory / "copy")
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=384M", "tmpfs", directory)
        run_command("cp", "-a", f"{copy}/.", directory)
        shutil.rmtree(copy)
    cluster.run_dev("up")


def check_saves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    limit_disks(cluster, "austin")
    austin, errors = cluster.get_mount("austin"), {}
    cluster.sync_sites()
    if not IS_CONTROL:
        (austin / "layout").write_bytes(os.urandom(70 * MIB))
    for index in range(SCRATCH_COUNT):
        try:
            (austin / "scratch").write_bytes(os.urandom(4 * MIB))
        except OSError as error:
            errors[index] = error.strerror
        (austin / "scratch").unlink(missing_ok=True)
        time.sleep(1)
    return Result(not errors, f"{len(errors)} of {SCRATCH_COUNT} saves failed: {set(errors.values())}; indexes={list(errors)}")


run_case(check_saves, needs_root=True)
