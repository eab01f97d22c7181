#!/usr/bin/env python3
"""A child writes to an inherited descriptor of `ledger` and calls `fsync`. It then calls `setsid`, locks `lock`, and writes again. Its mount is paused
until another mount has the lock. Control: it calls `setsid` before its first write.
Right outcome: `ledger` does not change under the other mount's lock, and a conflict copy has the second write."""

import fcntl
import os
import signal
import time
from pathlib import Path

from common import CASE_TIMEOUT_SECONDS, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until
from mapping_daemons import signal_first_mount


def check_ledger(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (other_mount / "ledger").touch()
    (other_mount / "lock").touch()
    descriptor, has_written = os.open(mount / "ledger", os.O_WRONLY), PROCESS_CONTEXT.Event()

    def run_daemon() -> None:
        if IS_CONTROL:
            os.setsid()
        os.write(descriptor, b"started\n")
        os.fsync(descriptor)
        if not IS_CONTROL:
            os.setsid()
        fcntl.flock(os.open(mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        os.write(descriptor, b"guarded\n")
        has_written.set()
        time.sleep(CASE_TIMEOUT_SECONDS)

    daemon = PROCESS_CONTEXT.Process(target=run_daemon)
    daemon.start()
    try:
        assert has_written.wait(20)
        signal_first_mount(cluster, signal.SIGSTOP)
        fcntl.flock(os.open(other_mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        content = (other_mount / "ledger").read_bytes()
        signal_first_mount(cluster, signal.SIGCONT)
        is_saved = wait_until(lambda: any(b"guarded" in path.read_bytes() for path in other_mount.glob("ledger*")), 15)
        is_unchanged = (other_mount / "ledger").read_bytes() == content
    finally:
        daemon.kill()
    return Result(is_saved and is_unchanged, f"{is_saved=}, {is_unchanged=}, {content=}")


run_case(check_ledger)
