#!/usr/bin/env python3
"""Like unprivileged_daemon_stores_escape_lock, but the mounts have `inode32`, and the inode number of `ledger` exceeds 32 bits.
Control: the mounts lack that option. Right outcome: `ledger` does not change under the next lock, and a conflict copy has the stores."""

import fcntl
import signal
from pathlib import Path

import mapping_daemons
from common import IS_CONTROL, Cluster, Result, run_case, wait_until
from mapping_daemons import NEW_CONTENT, signal_first_mount, start_daemon
from unsavable_files import OTHER_UID

# The daemon calls `setsid` in the control too.
mapping_daemons.IS_CONTROL = False


def create_wide_ledger(mount: Path) -> None:
    """Only the first shard of the first site has inode numbers that need no narrowing."""
    for index in range(100):
        path = mount / f"directory-{index}" / "ledger"
        path.parent.mkdir()
        path.touch()
        if path.stat().st_ino > 1 << 20:
            path.rename(mount / "ledger")
            return
    raise RuntimeError("all inodes are on the first shard")


def check_ledger(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 1 --shards 2 --mounts 2 --mount-options {'defaults' if IS_CONTROL else 'inode32'}")
    other_mount = cluster.get_mount("austin", 1)
    create_wide_ledger(other_mount)
    with start_daemon(cluster, lambda _: None, uid=OTHER_UID), (other_mount / "lock").open("r+") as lock:
        signal_first_mount(cluster, signal.SIGSTOP)
        fcntl.lockf(lock, fcntl.LOCK_EX)
        content = (other_mount / "ledger").read_bytes()
        signal_first_mount(cluster, signal.SIGCONT)
        is_saved = wait_until(lambda: any(path.read_bytes() == NEW_CONTENT for path in other_mount.glob("ledger*")), 60)
        is_unchanged = (other_mount / "ledger").read_bytes() == content
    return Result(is_saved and is_unchanged, f"{is_saved=}, {is_unchanged=}")


run_case(check_ledger, needs_root=True)
