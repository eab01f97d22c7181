#!/usr/bin/env python3
"""A job at austin saves a checkpoint of 32 MiB under a new name every 4 s, on a link of 20 Mbit/s. A cleanup job at munich deletes each
when it sees the next. After checkpoint 0, austin runs `sync`. As soon as that succeeds, austin is destroyed and retired. With SYNC=0
nobody runs `sync`, and austin is destroyed once `potential_loss` excludes checkpoint 0. Control: the cleanup job runs at austin.
Right outcome: munich has all of some checkpoint, or checkpoint 0 stays in the lag."""

import os
import subprocess
import time
from hashlib import sha256
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

FILE_BYTES, CHECKPOINT_COUNT, INTERVAL_SECONDS = 32 * MIB, 25, 4
USES_SYNC = os.environ.get("SYNC") != "0"


def check_barrier(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cleanup_mount, digests = austin if IS_CONTROL else munich, []

    def save_checkpoint(index: int) -> None:
        content = os.urandom(FILE_BYTES)
        digests.append(sha256(content).digest())
        (austin / f"temporary-{index}").write_bytes(content)
        (austin / f"temporary-{index}").rename(austin / f"checkpoint-{index}")
        assert wait_until((cleanup_mount / f"checkpoint-{index}").exists, 20)

    def is_confirmed() -> bool:
        if sync:
            return sync.poll() == 0
        age_seconds = time.monotonic() - save_time
        lag_seconds = cluster.get_status()["sites"][0]["potential_loss"]["seconds"]
        return lag_seconds is not None and lag_seconds + 1 < age_seconds

    cluster.sync_sites()
    save_checkpoint(0)
    save_time = time.monotonic()
    sync = (
        subprocess.Popen([BINARY, "sync", austin, "--timeout", "150"], stdout=subprocess.DEVNULL) if USES_SYNC else None
    )
    while not wait_until(is_confirmed, INTERVAL_SECONDS):
        index = len(digests)
        if index == CHECKPOINT_COUNT:
            return Result(True, "checkpoint 0 has stayed in the lag")
        save_checkpoint(index)
        (cleanup_mount / f"checkpoint-{index - 1}").unlink()
    age_seconds = time.monotonic() - save_time
    potential_loss = cluster.get_status()["sites"][0]["potential_loss"]
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    report = cluster.run_admin("site retire", "austin", timeout=90).stdout
    files = {str(path.relative_to(munich)): path.read_bytes() for path in munich.rglob("*") if path.is_file()}
    sizes = {name: len(content) for name, content in files.items()}
    return Result(
        any(sha256(content).digest() in digests for content in files.values()),
        f"checkpoint 0 was confirmed after {age_seconds:.0f} s, with {potential_loss=}; munich has {sizes=}; site retire: {report[-300:]}",
    )


run_case(check_barrier)
