#!/usr/bin/env python3
"""austin saves version 1 of a file of 60 MiB, on a link of 10 Mbit/s. A job runs `mv f f.old; rm f.old`, a `sync` starts, and the job saves
version 2 as `f` 17 s later. austin is destroyed and retired as soon as the lag omits the save of version 1, or 30 s later.
Control: the job runs `rm f`. With SYNC=0, no `sync` runs.
Right outcome: munich has version 1 or 2, or `potential_loss` has covered the save of version 1."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    path, versions = austin / "checkpoint", [os.urandom(60 * MIB) for _ in range(2)]
    cluster.sync_sites()
    path.write_bytes(versions[0])
    save_time = time.monotonic()
    time.sleep(0.5)
    deleted_path = path if IS_CONTROL else path.rename(path.with_suffix(".old"))
    if os.environ.get("RENAMED_OVER") == "1":
        (austin / "other").write_bytes(os.urandom(2 * MIB))
        (austin / "other").rename(path.with_suffix(".old"))
    deleted_path.unlink()
    if os.environ.get("SYNC") != "0":
        subprocess.Popen([BINARY, "sync", austin, "--timeout", "120"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(17)
    path.write_bytes(versions[1])
    for _ in range(30):
        time.sleep(1)
        age_seconds = time.monotonic() - save_time
        reported_seconds = cluster.get_status()["sites"][0]["potential_loss"]["seconds"]
        if reported_seconds < age_seconds - 2:
            break
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    cluster.run_admin("site retire", "austin", timeout=90)
    has_version = any(each.is_file() and each.read_bytes() in versions for each in munich.rglob("*"))
    return Result(has_version or reported_seconds >= age_seconds - 2, f"{has_version=}; {age_seconds=:.0f}; {reported_seconds=:.0f}")


run_case(check_lag)
