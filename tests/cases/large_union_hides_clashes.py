#!/usr/bin/env python3
"""Two cut-off sites create the same 10,000 directories, and 40 files of equal paths in them. 30 s after `sync` has returned,
austin runs `conflicts list`.
Control: 40 directories.
Right outcome: the command lists all 40 name clashes, or fails."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

SUBTREE_COUNT = 40
DIRECTORIES_PER_SUBTREE = 1 if IS_CONTROL else 250


def create_subtree(path: Path) -> None:
    for index in range(DIRECTORIES_PER_SUBTREE):
        (path / f"cell-{index}").mkdir(parents=True)
    (path / f"cell-{DIRECTORIES_PER_SUBTREE // 2}" / "result").write_text(str(path))


def check_listed_clashes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    mounts = [cluster.get_mount(site) for site in ("austin", "munich")]
    cluster.run_dev("partition", "munich")
    with PROCESS_CONTEXT.Pool(24) as pool:
        pool.map(create_subtree, [mount / f"block-{index}" for index in range(SUBTREE_COUNT) for mount in mounts], 1)
    cluster.run_dev("heal")
    cluster.sync_sites()
    time.sleep(30)
    start = time.monotonic()
    listing = run_command(BINARY, "conflicts", "list", mounts[0], "--json", check=False)
    seconds, listed_count = time.monotonic() - start, listing.stdout.count('"name_clash"')
    copy_count = len(list(mounts[0].glob(f"*/cell-{DIRECTORIES_PER_SUBTREE // 2}/*.conflict-*")))
    return Result(
        listing.returncode != 0 or listed_count == copy_count,
        f"{copy_count=}, {listed_count=}, status={listing.returncode}, {seconds=:.1f}",
    )


run_case(check_listed_clashes)
