#!/usr/bin/env python3
"""A process at munich has a small file open. austin overwrites it with 30 MiB, and deletes it before that has crossed. Another
program then fills the disk of austin-0 until a collection round has run. Control: the file is not open.
Right outcome: `sync` succeeds once the disk has space again, because the tree is empty."""

import os
import shutil
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    cluster.run_dev("down")
    data_directory = cluster.directory / "data" / "austin-0"
    copy = data_directory.rename(cluster.directory / "copy")
    data_directory.mkdir()
    run_command("mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", data_directory)
    run_command("cp", "-a", f"{copy}/.", data_directory)
    shutil.rmtree(copy)
    cluster.run_dev("up")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "file").write_bytes(os.urandom(9000))
    cluster.sync_sites()

    def has_freed_data() -> bool:
        time.sleep(1)
        return bool(cluster.get_status()["sites"][0]["nodes"][1]["data"]["counters"]["freed_bytes"] > 20 * MIB)

    with open(os.devnull if IS_CONTROL else munich / "file", "rb"):
        (austin / "file").write_bytes(os.urandom(30 * MIB))
        time.sleep(1)
        (austin / "file").unlink()
        (data_directory / "filler").write_bytes(bytes(shutil.disk_usage(data_directory).free - 6 * MIB))
        (austin / "scratch").write_bytes(os.urandom(2 * MIB))
        (austin / "scratch").unlink()
        wait_until(has_freed_data, 45)
        (data_directory / "filler").unlink()
        # The whole transfer would take 50 s.
        if cluster.sync_sites(70, check=False):
            return Result(True, "sync succeeded")
        problems = [problem["description"] for problem in cluster.get_status()["problems"]]
        listing = run_command(BINARY, "incomplete", "list", munich, check=False).stdout
    is_synced = cluster.sync_sites(30, check=False)
    return Result(False, f"sync failed; {problems=}; incomplete list: {listing}; after close: {is_synced=}")


run_case(check_sync, needs_root=True)
