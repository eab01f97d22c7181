#!/usr/bin/env python3
"""In a directory of 5,000 entries, a job at austin writes 12 scratch files of 8 MiB, deletes them, saves 5 kB, and runs `sync`.
The link has 5 Mbit/s. Control: the directory has 100 entries.
Right outcome: `sync` succeeds within 70 s."""

import os
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 8 --wan-mbit 5")
    directory = cluster.get_mount("austin") / "build"
    directory.mkdir()
    for index in range(100 if IS_CONTROL else 5000):
        (directory / f"entry{index}").touch()
    cluster.sync_sites()
    paths = [directory / f"scratch{index}" for index in range(12)]
    for path in paths:
        path.write_bytes(os.urandom(8 * MIB))
    for path in paths:
        path.unlink()
    (directory / "result").write_bytes(os.urandom(5000))
    start_time = time.monotonic()
    sync = run_command(BINARY, "sync", directory, "--timeout", 70, timeout=80, check=False)
    return Result(sync.returncode == 0, f"sync exited with {sync.returncode} after {time.monotonic() - start_time:.0f} s")


run_case(check_sync)
