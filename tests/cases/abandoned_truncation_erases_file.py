#!/usr/bin/env python3
"""A mount is killed after it has opened a log with O_TRUNC. Later, a second mount locks the log, reads it, appends one
line and saves. Control: the killed mount does not use O_TRUNC.
Right outcome: the log has what the second mount has read under its lock, and the new line. An append removes no bytes."""

import fcntl
import os
import signal
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case, wait_until

NEW_LINE = b"appended\n"


def check_append(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    path.write_bytes(b"saved line\n" * 100)
    os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_TRUNC))
    (mount_pid,) = find_processes(path.parent)
    os.kill(mount_pid, signal.SIGKILL)
    assert wait_until(lambda: not find_processes(path.parent), 10)

    with open(other_path, "a+b", buffering=0) as log:
        fcntl.flock(log, fcntl.LOCK_EX)
        content_before = os.pread(log.fileno(), 4096, 0)
        log.write(NEW_LINE)
        os.fsync(log)
    content = other_path.read_bytes()
    return Result(
        content == content_before + NEW_LINE,
        f"the log had {len(content_before)} bytes under the lock, and {len(content)} after an append of {len(NEW_LINE)}",
    )


run_case(check_append)
