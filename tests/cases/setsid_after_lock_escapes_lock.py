#!/usr/bin/env python3
"""An orphan locks `lock`, calls `setsid`, and writes to `ledger`. Its mount is paused until another mount has the lock. Control: it calls `setsid` first.
Right outcome: `ledger` does not change under the other mount's lock, and a conflict copy has the write."""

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
    connection, daemon_connection = PROCESS_CONTEXT.Pipe()

    def run_daemon() -> None:
        os.setsid()
        if os.fork():
            os._exit(0)
        daemon_connection.recv()
        if IS_CONTROL:
            os.setsid()
        fcntl.flock(os.open(mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        if not IS_CONTROL:
            os.setsid()
        os.write(os.open(mount / "ledger", os.O_WRONLY), b"guarded\n")
        daemon_connection.send(os.getpid())
        time.sleep(CASE_TIMEOUT_SECONDS)

    parent = PROCESS_CONTEXT.Process(target=run_daemon)
    parent.start()
    parent.join()
    connection.send(None)
    daemon_pid = connection.recv()
    try:
        signal_first_mount(cluster, signal.SIGSTOP)
        fcntl.flock(os.open(other_mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        content = (other_mount / "ledger").read_bytes()
        signal_first_mount(cluster, signal.SIGCONT)
        is_saved = wait_until(lambda: any(b"guarded" in path.read_bytes() for path in other_mount.glob("ledger*")), 60)
        is_unchanged = (other_mount / "ledger").read_bytes() == content
    finally:
        os.kill(daemon_pid, signal.SIGKILL)
    return Result(is_saved and is_unchanged, f"{is_saved=}, {is_unchanged=}, {content=}")


run_case(check_ledger)
