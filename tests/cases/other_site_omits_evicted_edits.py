#!/usr/bin/env python3
"""At austin, a mount is paused with an unsaved overwrite, and a second mount saves another. The edits of the first become a conflict copy.
Control: the conflicts are listed at austin. Right outcome: `conflicts list` names that copy at munich."""

import contextlib
import os
import signal
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until
from mapping_daemons import signal_first_mount


def check_conflicts(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "table").write_bytes(b"....")
    descriptor = os.open(mount / "table", os.O_WRONLY)
    os.pwrite(descriptor, b"A", 0)
    signal_first_mount(cluster, signal.SIGSTOP)
    (other_mount / "table").write_bytes(b"..B.")
    signal_first_mount(cluster, signal.SIGCONT)
    with contextlib.suppress(OSError):
        os.close(descriptor)
    assert wait_until(lambda: any(other_mount.glob("table.conflict-*")), 60)
    cluster.sync_sites()
    (copy,) = other_mount.glob("table.conflict-*")
    conflicts = cluster.run_admin("conflicts list", "--site", "austin" if IS_CONTROL else "munich").stdout
    return Result(copy.name in conflicts, f"{copy.name=}; conflicts list: {conflicts}")


run_case(check_conflicts)
