#!/usr/bin/env python3
"""A job at munich has a log open, and its version has become a conflict copy. In a partition, a user at munich removes the
copy and then the log, while austin edits the log. The job takes and releases a lock, as before an append. After the heal,
austin's edit has revived the log, and the job closes its handle. Control: the job takes no lock.
Right outcome: each mount of munich can append to the revived log."""

import fcntl
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

MAX_APPEND_SECONDS = 15


def append_line(path: Path) -> str | None:
    """Returns a description of the failure, if any."""
    start_time = time.monotonic()
    try:
        with path.open("ab", buffering=0) as file:
            file.write(b"appended\n")
    except OSError as error:
        return f"{error.strerror} after {time.monotonic() - start_time:.0f} s"
    duration = time.monotonic() - start_time
    return f"a wait of {duration:.0f} s" if duration > MAX_APPEND_SECONDS else None


def check_appends(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    austin, munich, other_mount = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    (austin / "log").write_bytes(b"first\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    descriptor = os.open(munich / "log", os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"munich\n")
    os.fsync(descriptor)
    (austin / "log").write_bytes(b"austin\n")
    cluster.run_dev("heal")
    cluster.sync_sites()

    cluster.run_dev("partition", "munich")
    (austin / "log").write_bytes(b"austin again\n")
    (copy,) = munich.glob("log.conflict-*")
    copy.unlink()
    (munich / "log").unlink()
    if not IS_CONTROL:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    cluster.run_dev("heal")
    cluster.sync_sites()

    failures = {"beside the handle": append_line(other_mount / "log")}
    os.close(descriptor)
    time.sleep(5)
    failures["after its close, on the other mount"] = append_line(other_mount / "log")
    failures["after its close, on its own mount"] = append_line(munich / "log")
    return Result(not any(failures.values()), f"failures of the appends: {failures}")


run_case(check_appends)
