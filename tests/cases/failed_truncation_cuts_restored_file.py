#!/usr/bin/env python3
"""munich overwrites `table`, and is lost before its data arrives. A process at austin tries to overwrite one byte of it, and shrinks it, which
fails. The operator runs `site retire`, and the process then closes its descriptor. Control: it closes before the retirement.
Right outcome: `table` has the size of its last complete version, as `site retire` has reported."""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

COMPLETE_CONTENT = b"o" * MIB


def check_restored_size(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "table").write_bytes(COMPLETE_CONTENT)
    cluster.sync_sites()
    (munich / "table").write_bytes(os.urandom(16 * MIB))
    (munich / "marker").mkdir()
    assert wait_until((austin / "marker").exists, 60), "the names did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])
    descriptor = os.open(austin / "table", os.O_RDWR)
    with contextlib.suppress(OSError):
        os.write(descriptor, b"W")
    with contextlib.suppress(OSError):
        os.ftruncate(descriptor, MIB // 2)
        return Result(False, "ftruncate succeeded, so the data had arrived before the loss of munich")
    if IS_CONTROL:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    report = cluster.run_admin("site retire", "munich", "--timeout", 40, timeout=70).stdout
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            os.close(descriptor)
    size = len((austin / "table").read_bytes())
    return Result(size == len(COMPLETE_CONTENT), f"{report=}; table has {size} of {len(COMPLETE_CONTENT)} bytes")


run_case(check_restored_size)
