#!/usr/bin/env python3
"""The disks of munich have 160 MiB, and the link has 20 Mbit/s. austin saves a file of 200 MiB, moves it to a directory of another shard,
deletes it, and starts a `sync`. For 100 s, munich saves 200 kB every 2 s. Control: the file is not moved.
Right outcome: no save fails, because no site has over 1 MiB of live data."""

import errno
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case

SLOT_SHIFT = 51


def check_saves(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    limit_disks(cluster, "munich")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    directories = [austin / f"directory{index}" for index in range(16)]
    for directory in directories:
        directory.mkdir()
    path = directories[0] / "scratch"
    target = next(each for each in directories if each.stat().st_ino >> SLOT_SHIFT != path.parent.stat().st_ino >> SLOT_SHIFT)
    cluster.sync_sites()
    path.write_bytes(os.urandom(200 * MIB))
    (path if IS_CONTROL else path.rename(target / path.name)).unlink()
    sync = subprocess.Popen([BINARY, "sync", austin, "--timeout", "150"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    start_time, failure_seconds = time.monotonic(), []
    while time.monotonic() < start_time + 100:
        time.sleep(2)
        try:
            (munich / "notes").write_bytes(os.urandom(200_000))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            failure_seconds.append(round(time.monotonic() - start_time))
    return Result(not failure_seconds, f"ENOSPC at {failure_seconds} s; sync exited with {sync.poll()}")


run_case(check_saves, needs_root=True)
