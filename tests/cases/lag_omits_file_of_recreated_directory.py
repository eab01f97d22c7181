#!/usr/bin/env python3
"""austin saves version 1 of out/checkpoint, of 64 MiB, on a link of 10 Mbit/s. 3 s later a job runs `rm -r out; mkdir out`, and after 17 s more
saves version 2. Only with SYNC=1 does a `sync` start in between. 20 s later, after a last `status`, austin is destroyed and retired.
With MOVED=1, version 1 comes by rename from a directory of another shard. Control: the job only unlinks version 1.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case

SLOT_SHIFT = 51


def create_directory_on_other_shard(directory: Path) -> Path:
    siblings = [directory.with_name(f"staging{index}") for index in range(16)]
    for sibling in siblings:
        sibling.mkdir()
    return next(each for each in siblings if each.stat().st_ino >> SLOT_SHIFT != directory.stat().st_ino >> SLOT_SHIFT)


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    path, versions = austin / "out" / "checkpoint", [os.urandom(64 * MIB) for _ in range(2)]
    path.parent.mkdir()
    cluster.sync_sites()
    staging = create_directory_on_other_shard(path.parent) if os.environ.get("MOVED") == "1" and not IS_CONTROL else path.parent
    (staging / path.name).write_bytes(versions[0])
    (staging / path.name).rename(path)
    save_time = time.monotonic()
    time.sleep(3)
    path.unlink()
    if not IS_CONTROL:
        path.parent.rmdir()
        path.parent.mkdir()
    if os.environ.get("SPOOL") == "1":
        (staging / "spool").write_bytes(os.urandom(2 * MIB))
        (staging / "spool").rename(path.with_name("spool")).unlink()
    if os.environ.get("SYNC") == "1":
        subprocess.Popen([BINARY, "sync", austin, "--timeout", "120"], stdout=subprocess.DEVNULL)
    time.sleep(17)
    path.write_bytes(versions[1])
    time.sleep(20)
    age_seconds = time.monotonic() - save_time
    reported_seconds = cluster.get_status()["sites"][0]["potential_loss"]["seconds"]
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_admin("site retire", "austin", timeout=90)
    has_version = any(each.read_bytes() in versions for each in munich.rglob("checkpoint*"))
    return Result(has_version or reported_seconds >= age_seconds, f"{has_version=}; {age_seconds=:.0f}; {reported_seconds=:.0f}")


run_case(check_lag)
