#!/usr/bin/env python3
"""Munich is cut off. A job at austin, whose disks have 160 MiB, uses one anonymous temporary file of 8 MiB after another: it creates, unlinks,
writes and closes it. Control: no partition. Right outcome: austin, whose tree is empty, accepts writes again after a collection."""

import contextlib
import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until


def limit_disks(cluster: Cluster, site: str) -> None:
    cluster.run_dev("down")
    for directory in list((cluster.directory / "data").glob(f"{site}-*")):
        copy = directory.rename(cluster.directory / "copy")
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=160M", "tmpfs", directory)
        run_command("cp", "-a", f"{copy}/.", directory)
        shutil.rmtree(copy)
    cluster.run_dev("up")


def try_write(path: Path) -> bool:
    try:
        path.write_bytes(os.urandom(8 * MIB))
        return True
    except OSError:
        time.sleep(2)
        return False


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    limit_disks(cluster, "austin")
    austin = cluster.get_mount("austin")
    cluster.sync_sites()
    time.sleep(15)
    if not IS_CONTROL:
        cluster.run_dev("partition", "munich")
    with contextlib.suppress(OSError):
        for _ in range(25):
            with open(austin / "scratch", "wb") as file:
                (austin / "scratch").unlink()
                file.write(os.urandom(8 * MIB))
    start_time = time.monotonic()
    is_writable = wait_until(lambda: try_write(austin / "probe"), 100)
    stored_mib = [node["data"]["stored_bytes"] // MIB for node in cluster.get_status()["sites"][0]["nodes"]]
    return Result(is_writable, f"{is_writable=} after {time.monotonic() - start_time:.0f} s; {stored_mib=}")


run_case(check_collection, needs_root=True)
