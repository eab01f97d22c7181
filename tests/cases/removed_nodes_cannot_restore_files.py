#!/usr/bin/env python3
"""Four of nine nodes fail together, while every shard keeps its quorum, and are removed. 45 s later the operator starts
them with their disks to recover the file data, as the runbook says. Control: they start right after the removal.
Right outcome: every file is readable, because no disk was lost."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

FILE_COUNT = 150
# A manifest of more than 32 extents has a page.
EXTENT_COUNT = 36
FAILED_NODES = [f"austin-{index}" for index in range(5, 9)]


def write_extents(path: Path) -> bytes:
    extents = [os.urandom(5000) for _ in range(EXTENT_COUNT)]
    with open(path, "wb", buffering=0) as file:
        for extent in extents:
            file.write(extent)
            os.fsync(file.fileno())
    return b"".join(extents)


def read_content(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except OSError:
        return None


def check_recovery(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 9 --shards 1 --mounts 2")
    cluster.run_dev("down")
    cluster_file = cluster.directory / "cluster.toml"
    text, count = re.subn(r"dead_node_seconds = \d+", "dead_node_seconds = 5", cluster_file.read_text())
    cluster_file.write_text(text if count else f"{text}\n[tuning]\ndead_node_seconds = 5\n")
    cluster.run_dev("up")
    mount, names = cluster.get_mount("austin"), [f"file-{index}" for index in range(FILE_COUNT)]
    with ThreadPoolExecutor(8) as pool:
        contents = list(pool.map(write_extents, [mount / name for name in names]))
    time.sleep(4)
    cluster.kill_nodes(FAILED_NODES)
    for node in FAILED_NODES:
        cluster.run_admin("node remove", node)
    verdict = cluster.get_status()["verdict"]
    for _ in range(0 if IS_CONTROL else 45):
        (mount / "unrelated").write_bytes(os.urandom(8000))
        time.sleep(1)
    for node in FAILED_NODES:
        run_command(BINARY, "dev", "node", "start", cluster.directory, node, timeout=10, check=False)
    time.sleep(15)
    with ThreadPoolExecutor(32) as pool:
        results = pool.map(read_content, [cluster.get_mount("austin", 1) / name for name in names])
        lost_count = sum(result != content for result, content in zip(results, contents))
    return Result(lost_count == 0, f"{lost_count} of {FILE_COUNT} files are unreadable; status was {verdict}")


run_case(check_recovery)
