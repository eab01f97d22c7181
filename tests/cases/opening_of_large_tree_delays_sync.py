#!/usr/bin/env python3
"""austin creates a tree, and munich never writes. austin runs one `chmod 755` on its private top directory. Control: `chmod 700`.
Right outcome: the next `sync` takes about as long as one without a change, whatever the size of the tree."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 3000, 20
MAX_EXTRA_SECONDS = 1


def create_directory(directory: Path) -> None:
    directory.mkdir()
    for index in range(FILES_PER_DIRECTORY):
        os.mknod(directory / str(index), 0o100644)


def measure_sync(cluster: Cluster) -> float:
    start = time.monotonic()
    cluster.sync_sites()
    return time.monotonic() - start


def check_sync_time(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 4")
    top = cluster.get_mount("austin") / "top"
    top.mkdir(0o750)
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(create_directory, [top / str(index) for index in range(DIRECTORY_COUNT)]))
    cluster.sync_sites()
    idle_seconds = measure_sync(cluster)
    top.chmod(0o700 if IS_CONTROL else 0o755)
    seconds = measure_sync(cluster)
    return Result(seconds < idle_seconds + MAX_EXTRA_SECONDS, f"{idle_seconds=:.2f}, {seconds=:.2f}")


run_case(check_sync_time)
