#!/usr/bin/env python3
"""A job at austin deletes its scratch file of 16 MiB, saves a result of 10 kB, and runs `sync`. Half a second after `sync` has
started, other jobs save 192 MiB in the same directory. The link has 20 Mbit/s, and there is no fault.
Control: the job does not delete the scratch file, so that `sync` has more to wait for.
Right outcome: `sync` succeeds within 40 s. The scratch file was gone before `sync` began, so no later write can replace it."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case

SYNC_TIMEOUT_SECONDS = 40


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 1 --wan-mbit 20")
    austin, later_content = cluster.get_mount("austin"), os.urandom(192 * MIB)
    cluster.sync_sites()
    (austin / "scratch").write_bytes(os.urandom(16 * MIB))
    if not IS_CONTROL:
        (austin / "scratch").unlink()
    (austin / "result").write_bytes(os.urandom(10_000))
    start_time = time.monotonic()
    command = [BINARY, "sync", str(austin), "--timeout", str(SYNC_TIMEOUT_SECONDS)]
    sync = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(0.5)
    (austin / "later").write_bytes(later_content)
    write_seconds = time.monotonic() - start_time
    output = sync.communicate()[0]
    seconds = time.monotonic() - start_time
    return Result(sync.returncode == 0, f"the later file was closed after {write_seconds:.1f} s; sync ended by {seconds:.0f} s: {output}")


run_case(check_sync)
