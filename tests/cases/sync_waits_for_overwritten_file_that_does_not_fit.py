#!/usr/bin/env python3
"""The disks of munich have 160 MiB. austin saves a file of 200 MiB, overwrites it with 100 kB, and runs `sync` 3 s later.
Control: the first version has 20 MiB.
Right outcome: `sync` succeeds within 90 s, and munich has the second version after the loss of austin."""

import os
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, run_command


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    limit_disks(cluster, "munich")
    austin, munich, content = cluster.get_mount("austin"), cluster.get_mount("munich"), os.urandom(100_000)
    (austin / "output").write_bytes(os.urandom((20 if IS_CONTROL else 200) * MIB))
    (austin / "output").write_bytes(content)
    time.sleep(3)
    start_time = time.monotonic()
    sync = run_command(BINARY, "sync", austin, "--timeout", 90, timeout=100, check=False)
    summary = f"sync exited with {sync.returncode} after {time.monotonic() - start_time:.0f} s"
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    return Result(sync.returncode == 0 and (munich / "output").read_bytes() == content, summary)


run_case(check_sync, needs_root=True)
