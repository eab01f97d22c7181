#!/usr/bin/env python3
"""austin saves checkpoint 1 of 64 MiB and runs `sync`. While that waits, it saves checkpoint 2 in another directory. A cleanup job
at munich sees checkpoint 2, and so deletes checkpoint 1. The link has 20 Mbit/s. As soon as `sync` succeeds, austin is destroyed
and retired. Control: the cleanup job runs at austin.
Right outcome: munich has all of checkpoint 2, because checkpoint 1 was saved before a `sync` that succeeded."""

import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

FILE_BYTES = 64 * MIB


def save_by_rename(path: Path, content: bytes) -> None:
    path.with_suffix(".tmp").write_bytes(content)
    path.with_suffix(".tmp").rename(path)


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 12 --wan-mbit 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    contents = [os.urandom(FILE_BYTES), os.urandom(FILE_BYTES)]
    for name in "step-1", "step-2":
        (austin / name).mkdir()
    cluster.sync_sites()
    save_by_rename(austin / "step-1/checkpoint", contents[0])
    start_time = time.monotonic()
    sync = subprocess.Popen([BINARY, "sync", austin, "--timeout", "150"], stdout=subprocess.DEVNULL)
    time.sleep(2)
    save_by_rename(austin / "step-2/checkpoint", contents[1])
    inodes = [path.stat().st_ino for path in sorted(austin.glob("*/checkpoint"))]
    cleanup_mount = austin if IS_CONTROL else munich
    assert wait_until((cleanup_mount / "step-2/checkpoint").exists, 10)
    (cleanup_mount / "step-1/checkpoint").unlink()
    if sync.wait() != 0:
        return Result(False, "sync failed")
    sync_seconds = time.monotonic() - start_time
    potential_loss = cluster.get_status()["sites"][0]["potential_loss"]
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    report = cluster.run_admin("site retire", "austin", timeout=90).stdout
    files = {str(path.relative_to(munich)): path.read_bytes() for path in munich.rglob("*") if path.is_file()}
    sizes = {name: len(content) for name, content in files.items()}
    return Result(
        any(content in contents for content in files.values()),
        f"sync succeeded after {sync_seconds:.0f} s, with potential_loss={potential_loss}; inodes={inodes}; munich has "
        f"sizes={sizes}; site retire: {report[-300:]}",
    )


run_case(check_sync)
