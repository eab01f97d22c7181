#!/usr/bin/env python3
"""munich writes 200 files, which reach austin. 45 s later it is destroyed during another write. The nodes of austin restart one at a time.
A user at austin then deletes the 200 files, and the operator retires munich. Control: no node restarts.
Right outcome: as documented, the deleted files do not return in `lost+found`, because they had left the lag over 30 s earlier."""

import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

FILE_COUNT = int(os.environ.get("FILE_COUNT", "200"))


def check_lost_and_found(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for index in range(FILE_COUNT):
        directory = munich / "old" / str(index // 10)
        directory.mkdir(parents=True, exist_ok=True)
        (directory / str(index)).write_text(f"content {index}")
    cluster.sync_sites()
    time.sleep(45)
    (munich / "lost").write_bytes(os.urandom(16 * MIB))
    (munich / "done").mkdir()
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    for index in range(0 if IS_CONTROL else 3):
        cluster.stop_node(f"austin-{index}")
        cluster.run_dev("node start", f"austin-{index}")
        time.sleep(4)
    shutil.rmtree(austin / "old")
    started_at = time.monotonic()
    cluster.run_admin("site retire", "munich", timeout=120)
    retirement_seconds = time.monotonic() - started_at
    saved_count = sum(path.is_file() for path in austin.glob("lost+found-munich/**/*"))
    return Result(saved_count == 0, f"{saved_count=} of {FILE_COUNT}; site retire took {retirement_seconds:.0f} s")


run_case(check_lost_and_found, needs_root=True)
