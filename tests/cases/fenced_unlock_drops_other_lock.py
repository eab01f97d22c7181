#!/usr/bin/env python3
"""Two jobs of one mount run as by `(flock -s 9; ...) 9>lock`. The mount is stopped for about 10 s, which is less than
the lock lease, while a job of a second mount starts as by `(flock 9; ...) 9>lock`. Then one of the first two jobs ends.
Control: neither ends. Right outcome: the exclusive lock is refused while the other shared lock is held (M15, M18)."""

import contextlib
import fcntl
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case, wait_until

OPEN_FLAGS = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
# Exceeds the interval of lease renewals.
RECOVERY_SECONDS = 6
LOCK_TIMEOUT_SECONDS = 25


def try_exclusive_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def check_exclusion(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    mount_pid = next(pid for pid, arguments in find_processes(cluster.directory).items() if str(mount) in arguments)
    (mount / "lock").touch()
    shared_descriptors = [os.open(mount / "lock", OPEN_FLAGS) for _ in range(2)]
    for descriptor in shared_descriptors:
        fcntl.flock(descriptor, fcntl.LOCK_SH)

    os.kill(mount_pid, signal.SIGSTOP)
    start = time.monotonic()
    # This returns when the truncation mark of the stopped mount has expired.
    contender = os.open(other_mount / "lock", OPEN_FLAGS)
    os.kill(mount_pid, signal.SIGCONT)
    pause_seconds = time.monotonic() - start
    if wait_until(lambda: try_exclusive_lock(contender), RECOVERY_SECONDS):
        return Result(False, f"the locks expired before any release, {pause_seconds=:.1f}")

    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            os.close(shared_descriptors[0])
    start = time.monotonic()
    is_granted = wait_until(lambda: try_exclusive_lock(contender), LOCK_TIMEOUT_SECONDS)
    summary = f"{pause_seconds=:.1f}; exclusive lock beside a shared one: {is_granted=} after {time.monotonic() - start:.0f} s"
    return Result(not is_granted, summary)


run_case(check_exclusion)
