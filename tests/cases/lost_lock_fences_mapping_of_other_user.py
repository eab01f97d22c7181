#!/usr/bin/env python3
"""A service of root has a mapping without unsaved stores, and uses no lock. An unrelated user has a shared lock on another file, and loses it while
the mount is paused. 6 s after the pause, the service stores and calls msync. Control: nobody takes the lock. Right outcome: the service succeeds."""

import fcntl
import mmap
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case
from mapping_daemons import signal_first_mount


def check_service(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "database").write_bytes(bytes(MIB))
    (mount / "lock").touch()
    has_mapped, has_locked, has_resumed = (PROCESS_CONTEXT.Event() for _ in range(3))

    def run_service() -> None:
        os.setsid()
        mapping = mmap.mmap(os.open(mount / "database", os.O_RDWR), 0)
        mapping[0] = 1
        mapping.flush()
        has_mapped.set()
        has_resumed.wait()
        mapping[0] = 2
        mapping.flush()

    def hold_lock() -> None:
        os.setsid()
        os.setuid(1001)
        fcntl.flock(os.open(mount / "lock", os.O_RDONLY), fcntl.LOCK_SH)
        has_locked.set()
        time.sleep(100)

    service, locker = PROCESS_CONTEXT.Process(target=run_service), PROCESS_CONTEXT.Process(target=hold_lock)
    service.start()
    locker.start()
    assert has_mapped.wait(20) and has_locked.wait(20)
    signal_first_mount(cluster, signal.SIGSTOP)
    time.sleep(16) if IS_CONTROL else fcntl.flock(os.open(other_mount / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    signal_first_mount(cluster, signal.SIGCONT)
    time.sleep(6)
    has_resumed.set()
    service.join(30)
    locker.kill()
    return Result(service.exitcode == 0, f"{service.exitcode=}, {sorted(os.listdir(mount))}")


run_case(check_service, needs_root=True)
