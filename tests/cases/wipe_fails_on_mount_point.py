#!/usr/bin/env python3
"""The data directory of a stopped node of a local cluster is a mount point. Control: it is none. Right outcome: `dev node wipe` empties it."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_wipe(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1")
    data_directory = cluster.directory / "data" / "austin-0"
    cluster.run_dev("node kill", "austin-0")
    if not IS_CONTROL:
        run_command("mount", "--bind", data_directory, data_directory)
    cluster.run_dev("node wipe", "austin-0")
    names = [path.name for path in data_directory.iterdir()]
    return Result(not names, f"{names=}")


run_case(check_wipe, needs_root=True)
