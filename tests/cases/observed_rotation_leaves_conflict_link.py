#!/usr/bin/env python3
"""bengaluru is cut off and idle. munich appends to `log`, austin renames it to `log.1`, munich appends to `log.1`, and austin creates a new
`log`. Each step reaches the other site before the next starts, so nothing races. Control: no site is cut off.
Right outcome: the directory has only `log` and `log.1`."""

import os
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

STEPS = (
    ("austin", "echo 0 > log"),
    ("munich", "echo 1 >> log"),
    ("austin", "mv log log.1"),
    ("munich", "echo 2 >> log.1"),
    ("austin", "echo new > log"),
)


def check_names(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_dev("partition", "bengaluru")
    for site, script in STEPS:
        run_command("sh", "-ec", script, cwd=cluster.get_mount(site))
        run_command(BINARY, "sync", cluster.get_mount(site), "--to", "munich" if site == "austin" else "austin")
        time.sleep(3)
    cluster.run_dev("heal")
    cluster.sync_sites()
    names = sorted(os.listdir(cluster.get_mount("austin")))
    return Result(names == ["log", "log.1"], f"{names=}")


run_case(check_names)
