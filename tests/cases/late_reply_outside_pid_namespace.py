#!/usr/bin/env python3
"""A mount runs in a PID namespace of its own. A process outside applies the reply to its lookup of a directory 400 ms
late, and meanwhile another mount renames that directory. Control: the mount shares the PID namespace of the process.
Right outcome: the next lookup does not find the old name."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until
from late_replies import TRIAL_COUNT, keep_leases, reserve_processor, sees_old_state


def finds_old_name(path: Path, other_path: Path) -> bool:
    def rename_directory() -> None:
        other_path.rename(other_path.with_suffix(".new"))
        time.sleep(0.4)

    keep_leases(path.parent)
    path.stat()
    return sees_old_state(lambda: os.access(path, os.F_OK), rename_directory)


def check_names(work_directory: Path) -> Result:
    reserve_processor()
    cluster, mount = Cluster(work_directory, "--sites 1 --shards 1"), work_directory / "container"
    mount.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount]
    subprocess.Popen(([] if IS_CONTROL else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount.is_mount, 20)
    names = [f"{index}/directory" for index in range(TRIAL_COUNT)]
    for name in names:
        (mount / name).mkdir(parents=True)
    for name in names:
        if finds_old_name(mount / name, cluster.get_mount("austin") / name):
            return Result(False, f"{name} was found after the rename had returned")
    return Result(True, f"no old name was found in {TRIAL_COUNT} trials")


run_case(check_names, commands=["unshare"], needs_root=True)
