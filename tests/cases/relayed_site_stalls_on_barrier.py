#!/usr/bin/env python3
"""The link between austin and bengaluru is broken, and munich reaches both. For 30 s, a job at austin replaces a checkpoint by
rename, faster than the link ships it. Then all writes stop. Control: no link is broken.
Right outcome: `sync` succeeds within 60 s, because a broken link is no partition if a third site reaches both of its ends."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

JOB_SECONDS = 30


def check_relayed_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --wan-mbit 10")
    austin, bengaluru = cluster.get_mount("austin"), cluster.get_mount("bengaluru")
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_dev("cut", "austin", "bengaluru")
    deadline = time.monotonic() + JOB_SECONDS
    while time.monotonic() < deadline:
        (austin / "temporary").write_bytes(content := os.urandom(4 * MIB))
        (austin / "temporary").rename(austin / "checkpoint")
        time.sleep(1)
    is_synchronized = cluster.sync_sites(60, check=False)
    is_readable = (bengaluru / "checkpoint").read_bytes() == content
    status = cluster.get_status()
    return Result(is_synchronized, f"{is_synchronized=}; {is_readable=}; status: {status['summary']}; lag={status['sites'][0].get('lag')}")


run_case(check_relayed_sync)
