#!/usr/bin/env python3
"""Another mount moves a process's working directory, and the process calls `getcwd`.
Control: another process looks up the new path first. Right outcome: `getcwd` returns the new path."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_getcwd(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (first / "old").mkdir()
    os.chdir(first / "old")
    (second / "old").rename(second / "new")
    time.sleep(1)
    if IS_CONTROL:
        run_command("ls", first / "new")
    try:
        name = Path.cwd().name
    except FileNotFoundError:
        name = "ENOENT"
    return Result(name == "new", f"getcwd gives {name}")


run_case(check_getcwd)
