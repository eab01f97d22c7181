#!/usr/bin/env python3
"""Each of three nodes has a second chunk disk. Files with a manifest page are saved, a snapshot is taken, and the files are deleted.
The nodes then run for some rounds of collection without those disks, as after a power failure in which they were not mounted, and
restart with them. Control: the disks stay.
Right outcome: all files of the snapshot have their content, and once it is deleted, collection frees their data."""

import os
import random
import shutil
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

FILE_COUNT, EXTENT_COUNT, EXTENT_BYTES = 100, 34, 5000
NODES = [f"austin-{index}" for index in range(3)]
OUTAGE_SECONDS = 40


def generate_content(index: int) -> bytes:
    return random.Random(index).randbytes(EXTENT_COUNT * EXTENT_BYTES)


def write_file(directory: Path, index: int) -> None:
    content = generate_content(index)
    with (directory / str(index)).open("wb", buffering=0) as file:
        for offset in range(0, len(content), EXTENT_BYTES):
            file.write(content[offset : offset + EXTENT_BYTES])
            os.fsync(file.fileno())


def is_intact(directory: Path, index: int) -> bool:
    try:
        return (directory / str(index)).read_bytes() == generate_content(index)
    except OSError:
        return False


def get_stored_bytes(cluster: Cluster) -> int:
    return sum(node["data"]["stored_bytes"] for node in cluster.get_status()["sites"][0]["nodes"])


def restart_nodes(cluster: Cluster, renames: Sequence[tuple[Path, Path]] = ()) -> None:
    """Performs `renames` while all nodes are stopped."""
    for node in NODES:
        cluster.run_dev("node kill", node)
    for source, destination in renames:
        source.rename(destination)
    for node in NODES:
        cluster.run_dev("node start", node)
    if not wait_until(lambda: not cluster.get_status()["sites"][0]["unavailable_shards"], 30):
        raise RuntimeError("the site has no leaders 30 s after the restart")


def check_snapshot(work_directory: Path) -> Result:
    cluster, disks = Cluster(work_directory, "--sites 1 --shards 1"), work_directory / "disks"
    cluster_file = cluster.directory / "cluster.toml"
    for node in NODES:
        line = f'name = "{node}"\n'
        cluster_file.write_text(cluster_file.read_text().replace(line, f'{line}chunk_directories = ["{disks / node}"]\n'))
    restart_nodes(cluster)
    directory = cluster.get_mount("austin") / "project"
    directory.mkdir()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: write_file(directory, index), range(FILE_COUNT)))
    run_command(BINARY, "snapshot", "create", "backup", directory)
    shutil.rmtree(directory)

    restart_nodes(cluster, [] if IS_CONTROL else [(disks, work_directory / "unmounted")])
    time.sleep(OUTAGE_SECONDS)
    restart_nodes(cluster, [] if IS_CONTROL else [(disks, work_directory / "mount-points"), (work_directory / "unmounted", disks)])

    snapshot = cluster.get_mount("austin") / ".snapshot/backup/project"
    with ThreadPoolExecutor(50) as pool:
        lost_count = list(pool.map(lambda index: is_intact(snapshot, index), range(FILE_COUNT))).count(False)
    run_command(BINARY, "snapshot", "delete", "backup", cluster.get_mount("austin"))
    is_freed = wait_until(lambda: get_stored_bytes(cluster) < FILE_COUNT * EXTENT_BYTES, 90)
    return Result(lost_count == 0 and is_freed, f"{lost_count} of {FILE_COUNT} files of the snapshot are unreadable; {is_freed=}")


run_case(check_snapshot)
