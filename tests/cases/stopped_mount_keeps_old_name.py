#!/usr/bin/env python3
"""A starved process applies the reply to its lookup late. Meanwhile its mount is stopped with SIGSTOP, and another mount renames
the file. The mount continues just after that process. Control: it keeps running. Right outcome: no later `stat` finds the old name."""

import os
import signal
import threading
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case
from late_replies import TRIAL_COUNT, keep_leases, reserve_processor, sees_old_state


def sees_old_name(path: Path, other_path: Path, mount_pid: int) -> bool:
    timer = threading.Timer(0.05, os.kill, (mount_pid, signal.SIGCONT))

    def rename_file() -> None:
        if not IS_CONTROL:
            os.kill(mount_pid, signal.SIGSTOP)
        time.sleep(0.3)
        other_path.rename(other_path.with_name("renamed"))
        timer.start()

    other_path.touch()
    is_seen = sees_old_state(path.exists, rename_file)
    timer.join()
    return is_seen


def check_names(work_directory: Path) -> Result:
    reserve_processor()
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (mount_pid,) = find_processes(mount)
    keep_leases(mount)
    for name in map(str, range(TRIAL_COUNT)):
        if sees_old_name(mount / name, other_mount / name, mount_pid):
            return Result(False, f"trial {name}: stat found the old name after the rename had returned")
    return Result(True, f"no old name was found in {TRIAL_COUNT} trials")


run_case(check_names, needs_root=True)
