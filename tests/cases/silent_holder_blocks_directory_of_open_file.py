#!/usr/bin/env python3
"""A mount has stored to a mapping, and is paused. A second mount has that file open too, under another name.
There, one process calls `stat` on it, and another creates a file beside it. Control: nobody calls `stat` during the pause.
Right outcome: the create ends while the `stat` waits, and the `stat` shows the store's mtime once the first mount has resumed."""

import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case

# Below the 15 s after which the holder is evicted.
LIMIT_SECONDS = 8


def check_create(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 4 --mounts 2")
    first_mount, second_mount = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
    mount_pid = next(
        pid for pid, arguments in find_processes(cluster.directory).items() if arguments[1] == "mount" and str(first_mount) in arguments
    )
    (first_mount / "build").mkdir()
    (first_mount / "database").write_bytes(b"old")
    (first_mount / "build/link").hardlink_to(first_mount / "database")
    old_mtime = os.fstat(os.open(second_mount / "database", os.O_RDONLY)).st_mtime_ns
    mapping = mmap.mmap(os.open(first_mount / "database", os.O_RDWR), 3)
    mapping[:] = b"new"
    os.kill(mount_pid, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        status = pool.submit(time.sleep, 0) if IS_CONTROL else pool.submit(os.stat, second_mount / "build/link")
        time.sleep(1)
        has_created = bool(wait([pool.submit((second_mount / "build/unrelated").touch)], LIMIT_SECONDS).done)
        has_waited = IS_CONTROL or not status.done()
        os.kill(mount_pid, signal.SIGCONT)
    has_new_mtime = (status.result() or (second_mount / "build/link").stat()).st_mtime_ns > old_mtime
    return Result(has_created and has_waited and has_new_mtime, f"{has_created=}, {has_waited=}, {has_new_mtime=}")


run_case(check_create)
