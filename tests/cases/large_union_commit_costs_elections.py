#!/usr/bin/env python3
"""During a partition, two sites create the same 600,000 directories below `tmp`, and munich then renames its `tmp`. After the
partition, austin unites the trees, and separates them in one merge. Control: munich does not rename.
Right outcome: no node fails, so austin elects no leader until the sites have converged."""

import os
from pathlib import Path

import common
from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

common.CASE_TIMEOUT_SECONDS = 1200
SUBTREE_COUNT = 600
DIRECTORIES_PER_SUBTREE = 1000
PROCESS_COUNT = 48


def create_subtree(path: Path) -> None:
    path.mkdir(parents=True)
    descriptor = os.open(path, os.O_DIRECTORY)
    for index in range(DIRECTORIES_PER_SUBTREE):
        os.mkdir(str(index), dir_fd=descriptor)
    os.close(descriptor)


def count_elections(cluster: Cluster) -> int:
    return sum(path.read_text().count("leading topology shard") for path in (cluster.directory / "logs").glob("austin*"))


def check_elections(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 3")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cluster.run_dev("partition", "munich")
    subtrees = [mount / "tmp" / str(index) for index in range(SUBTREE_COUNT) for mount in (austin, munich)]
    with PROCESS_CONTEXT.Pool(PROCESS_COUNT) as pool:
        pool.map(create_subtree, subtrees, chunksize=1)
    if not IS_CONTROL:
        (munich / "tmp").rename(munich / "run")
    initial_election_count = count_elections(cluster)
    cluster.run_dev("heal")
    is_synchronized = cluster.sync_sites(240, check=False)
    election_count = count_elections(cluster) - initial_election_count
    return Result(is_synchronized and election_count == 0, f"{is_synchronized=}; at austin: {election_count=}")


run_case(check_elections)
