#!/usr/bin/env python3
"""munich writes 8,000 directories with one small file each, which reach austin. It then rewrites `report`, and is destroyed before that
data arrives. Users at austin delete the tree, and the operator retires munich. Control: the tree is not deleted.
Right outcome: `site retire` restores the one lost file within 30 s."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until

TREE_COUNT, DIRECTORIES_PER_TREE = 16, 500


def create_tree(root: Path) -> None:
    for index in range(DIRECTORIES_PER_TREE):
        (root / str(index)).mkdir(parents=True)
        (root / str(index) / "output").write_text(f"{root.name} {index}")


def check_duration(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 100")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names, executor = [f"tree-{index}" for index in range(TREE_COUNT)], ThreadPoolExecutor(TREE_COUNT)
    list(executor.map(lambda name: create_tree(munich / name), names))
    (munich / "report").write_text("earlier content")
    cluster.sync_sites()
    (munich / "report").write_bytes(os.urandom(60 * MIB))
    (munich / "done").mkdir()
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    list(executor.map(lambda name: run_command("rm", "-r", austin / name), [] if IS_CONTROL else names))
    started_at = time.monotonic()
    cluster.run_admin("site retire", "munich", timeout=150)
    retirement_seconds = time.monotonic() - started_at
    return Result(retirement_seconds < 30, f"site retire took {retirement_seconds:.0f} s")


run_case(check_duration)
