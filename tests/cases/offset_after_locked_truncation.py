#!/usr/bin/env python3
"""A logger keeps a log open with O_APPEND. Another mount truncates the log. The logger takes a lock, appends 4 bytes and
reads its file offset. Control: a local directory. Right outcome: the offset is 4."""

import fcntl
import os
from pathlib import Path

from common import Result, run_case, start_cluster_or_control


def check_offset(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    path.write_bytes(b"old\n" * 100)
    with path.open("ab", buffering=0) as log:
        os.truncate(other_path, 0)
        fcntl.flock(log, fcntl.LOCK_EX)
        log.write(b"new\n")
        return Result(log.tell() == 4, f"offset={log.tell()}")


run_case(check_offset)
