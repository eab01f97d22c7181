#!/usr/bin/env python3
"""A program maps `ledger`, reads it, and becomes a daemon by `fork` and `setsid`. The daemon locks `lock`, and stores to the inherited mapping.
It unlocks while the disks for chunks are full. Space is then freed. Control: the daemon omits `setsid`.
Right outcome: `ledger` does not change after the unlock, and a conflict copy has the stores."""

import contextlib
import os
from pathlib import Path

from common import Result, run_case, wait_until
from mapping_daemons import NEW_CONTENT, OLD_CONTENT, start_daemon
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk


def release_lock(mount: Path) -> None:
    """Any `close` releases the locks that `lockf` has taken."""
    with contextlib.suppress(OSError):
        os.close(os.open(mount / "lock", os.O_RDONLY))


def check_ledger(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    other_mount = cluster.get_mount("austin", 1)
    with start_daemon(cluster, release_lock, lambda: fill_chunk_disk(cluster)):
        (work_directory / "disk" / "filler").unlink()
        is_saved = wait_until(lambda: any(path.read_bytes() == NEW_CONTENT for path in other_mount.glob("ledger*")), 90)
        is_unchanged = (other_mount / "ledger").read_bytes() == OLD_CONTENT
    return Result(is_saved and is_unchanged, f"{is_saved=}, {is_unchanged=}")


run_case(check_ledger, needs_root=True)
