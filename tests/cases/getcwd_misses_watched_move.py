#!/usr/bin/env python3
"""A process looks up its working directory. Another mount moves that, and the process looks up the new path and calls `getcwd`.
Control: another process makes the second lookup. Right outcome: `getcwd` returns the new path."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_getcwd(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (first / "parent").mkdir()
    (first / "a").mkdir()
    os.chdir(first / "a")
    for source, target in ("a", "b"), ("b", "parent/c"), ("parent/c", "d"):
        (first / source).stat()
        (second / source).rename(second / target)
        if IS_CONTROL:
            run_command("stat", first / "absent", first / target, check=False)
        else:
            (first / target).stat()
        if (path := os.readlink("/proc/self/cwd")) != str(first / target):
            return Result(False, f"after the move to {target}, the working directory is {path}")
    return Result(True, "the working directory has followed each move")


run_case(check_getcwd)
