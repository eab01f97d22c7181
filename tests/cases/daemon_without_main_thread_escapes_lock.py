#!/usr/bin/env python3
"""A program of root maps `ledger`, and becomes a daemon by `fork`, `setsid` and `setuid`. The daemon locks `lock`, starts a worker thread, and
calls `pthread_exit` in its main thread. The worker stores to the mapping. The mount is paused until another mount has the lock.
Control: the main thread keeps running. Right outcome: `ledger` does not change under that lock, and a conflict copy has the stores."""

import ctypes
import fcntl
import mmap
import os
import signal
import threading
import time
from pathlib import Path

from common import CASE_TIMEOUT_SECONDS, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until
from mapping_daemons import NEW_CONTENT, OLD_CONTENT, signal_first_mount
from unsavable_files import OTHER_UID


def check_ledger(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (other_mount / "ledger").write_bytes(OLD_CONTENT)
    (other_mount / "lock").touch()
    (other_mount / "lock").chmod(0o666)
    connection, daemon_connection = PROCESS_CONTEXT.Pipe()

    def run_worker(mapping: mmap.mmap) -> None:
        time.sleep(0.3)
        mapping[:] = NEW_CONTENT
        daemon_connection.send(os.getpid())
        time.sleep(CASE_TIMEOUT_SECONDS)

    def run_daemon() -> None:
        os.setsid()
        mapping = mmap.mmap(os.open(mount / "ledger", os.O_RDWR), 0)
        assert mapping[:] == OLD_CONTENT
        if os.fork():
            os._exit(0)
        os.setsid()
        os.setuid(OTHER_UID)
        time.sleep(0.3)
        fcntl.flock(os.open(mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        threading.Thread(target=run_worker, args=(mapping,)).start()
        time.sleep(CASE_TIMEOUT_SECONDS) if IS_CONTROL else ctypes.CDLL(None).pthread_exit(None)

    PROCESS_CONTEXT.Process(target=run_daemon).start()
    pid = connection.recv()
    try:
        signal_first_mount(cluster, signal.SIGSTOP)
        fcntl.flock(os.open(other_mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        content = (other_mount / "ledger").read_bytes()
        signal_first_mount(cluster, signal.SIGCONT)
        is_saved = wait_until(lambda: any(path.read_bytes() == NEW_CONTENT for path in other_mount.glob("ledger*")), 30)
        is_unchanged = (other_mount / "ledger").read_bytes() == content
    finally:
        os.kill(pid, signal.SIGKILL)
    return Result(is_saved and is_unchanged, f"{is_saved=}, {is_unchanged=}, was_old={content == OLD_CONTENT}")


run_case(check_ledger, needs_root=True)
