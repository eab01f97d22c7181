#!/usr/bin/env python3
"""austin saves version 1 of a checkpoint of 64 MiB on a link of 20 Mbit/s. 3 s later a job deletes it, and after 12 s more saves
version 2. Only with SYNC=1 does anybody run `sync` in between.
After a last `status`, austin is destroyed and retired. Control: the job does not delete version 1.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    path = cluster.get_mount("austin") / "checkpoint"
    versions = [os.urandom(MIB), os.urandom(64 * MIB), os.urandom(64 * MIB)]
    path.write_bytes(versions[0])
    cluster.sync_sites()
    path.write_bytes(versions[1])
    save_time = time.monotonic()
    time.sleep(3)
    if not IS_CONTROL:
        path.unlink()
    if os.environ.get("SYNC") == "1":
        cluster.sync_sites()
    time.sleep(12)
    path.write_bytes(versions[2])
    time.sleep(2)
    age_seconds = time.monotonic() - save_time
    reported_seconds = cluster.get_status()["sites"][0]["potential_loss"]["seconds"]
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_admin("site retire", "austin", timeout=90)
    content = (cluster.get_mount("munich") / "checkpoint").read_bytes()
    version = versions.index(content) if content in versions else None
    return Result(version in (1, 2) or reported_seconds >= age_seconds, f"{version=}; {age_seconds=:.0f}; {reported_seconds=:.0f}")


run_case(check_lag)
