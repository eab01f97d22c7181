#!/usr/bin/env python3
"""A program maps `ledger`, reads it, and becomes a daemon by `fork` and `setsid`. The daemon locks `lock`, and stores to the inherited mapping.
Its mount is paused until another mount has the lock. Control: the daemon omits `setsid`.
Right outcome: `ledger` does not change under that lock, and a conflict copy has the stores."""

import fcntl
import signal
from pathlib import Path

from common import Cluster, Result, run_case, wait_until
from mapping_daemons import NEW_CONTENT, OLD_CONTENT, signal_first_mount, start_daemon


def check_ledger(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    other_mount = cluster.get_mount("austin", 1)
    with start_daemon(cluster, lambda _: None), (other_mount / "lock").open("r+") as lock:
        signal_first_mount(cluster, signal.SIGSTOP)
        fcntl.lockf(lock, fcntl.LOCK_EX)
        content = (other_mount / "ledger").read_bytes()
        signal_first_mount(cluster, signal.SIGCONT)

        def has_stores() -> bool:
            return any(path.read_bytes() == NEW_CONTENT for path in other_mount.glob("ledger*"))

        is_saved, is_unchanged = wait_until(has_stores, 60), (other_mount / "ledger").read_bytes() == content
    return Result(is_saved and is_unchanged, f"{is_saved=}, {is_unchanged=}, was_old={content == OLD_CONTENT}")


run_case(check_ledger)
