#!/usr/bin/env python3
"""munich's second mount creates and closes a file in a directory of mode 750, and is killed 0.3 s later. munich's nodes restart in turn.
austin then links the file into a public directory. Control: no node restarts.
Right outcome: the file keeps mode 644, like one that was closed 2 s before the kill."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case


def check_modes(work_directory: Path) -> Result:
    os.umask(0o022)
    cluster = Cluster(work_directory, "--sites 2 --shards 1 --mounts 2")
    austin, munich, writer = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    mount_pid = next(pid for pid, arguments in find_processes(cluster.directory).items() if arguments[1] == "mount" and str(writer) in arguments)
    (writer / "spool").mkdir(0o750)
    delays = {"early": 2, "late": 0.3}
    for name, delay in delays.items():
        os.close(os.open(writer / "spool" / name, os.O_WRONLY | os.O_CREAT, 0o644))
        time.sleep(delay)
    os.kill(mount_pid, signal.SIGKILL)
    for node in [] if IS_CONTROL else ["munich-0", "munich-1", "munich-2"]:
        cluster.run_dev("node kill", node)
        time.sleep(1.5)
        cluster.run_dev("node start", node)
        time.sleep(1.5)
    cluster.sync_sites()
    for name in delays:
        os.link(austin / "spool" / name, austin / name)
    cluster.sync_sites()
    cluster.sync_sites()
    modes = {name: f"{(munich / name).stat().st_mode & 0o777:o}" for name in delays}
    return Result(set(modes.values()) == {"644"}, f"{modes=}")


run_case(check_modes)
