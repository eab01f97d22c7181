#!/usr/bin/env python3
"""A starved process applies the reply to its `fstat` late. Meanwhile its mount is stopped together with its watchdog, as in a frozen
container, and another mount changes the file's mode. Control: both keep running.
Right outcome: no later `fstat` gives the old mode."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case, run_command
from late_replies import TRIAL_COUNT, keep_leases, reserve_processor, sees_old_state


def sees_old_mode(path: Path, other_path: Path, pids: list[int]) -> bool:
    def change_mode() -> None:
        if not IS_CONTROL:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
        time.sleep(0.3)
        other_path.chmod(0o600)

    other_path.touch()
    descriptor = os.open(path, os.O_PATH)
    is_seen = sees_old_state(lambda: os.fstat(descriptor).st_mode & 0o44 != 0, change_mode)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    return is_seen


def check_attributes(work_directory: Path) -> Result:
    reserve_processor()
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    mount, other_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    [mount_pid] = [pid for pid, arguments in find_processes(cluster.directory).items() if str(mount) in arguments]
    pids = [*map(int, run_command("pgrep", "--parent", mount_pid).stdout.split()), mount_pid]
    keep_leases(mount)
    for name in map(str, range(TRIAL_COUNT)):
        if sees_old_mode(mount / name, other_mount / name, pids):
            return Result(False, f"trial {name}: fstat gave the old mode after the chmod had returned")
    return Result(True, f"no old mode was seen in {TRIAL_COUNT} trials")


run_case(check_attributes, commands=["pgrep"], needs_root=True)
