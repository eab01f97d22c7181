#!/usr/bin/env python3
"""The process of a mount is killed, and the user mounts again at `./m/../m`. Control: at `./m`. Right outcome: the mount works."""

import os
import signal
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, find_processes, run_case, run_command


def check_mount(work_directory: Path) -> Result:
    cluster, mount_point = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "m"
    mount_point.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--log-file", work_directory / "log"]
    run_command(*command, mount_point)
    for pid in find_processes(mount_point):
        os.kill(pid, signal.SIGKILL)
    time.sleep(2)
    process = run_command(*command, "./m" if IS_CONTROL else "./m/../m", check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_mount, needs_root=True)
