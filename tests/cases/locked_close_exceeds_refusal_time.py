#!/usr/bin/env python3
"""A process takes an fcntl lock and writes 100 bytes. Two of three nodes are killed, and it closes the file 3 s later.
Control: it takes no lock. Right outcome: `close` fails within 15 s."""

import fcntl
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_close(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    path = cluster.get_mount("austin") / "file"
    path.write_bytes(b"a" * 4096)
    descriptor = os.open(path, os.O_RDWR)
    if not IS_CONTROL:
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, b"x" * 100)
    cluster.kill_nodes(["austin-1", "austin-2"])
    time.sleep(3)
    started_at = time.monotonic()
    try:
        os.close(descriptor)
    except OSError as error:
        duration = time.monotonic() - started_at
        return Result(duration <= 15, f"close failed after {duration:.1f} s: {error}")
    return Result(False, "close succeeded without a quorum")


run_case(check_close)
