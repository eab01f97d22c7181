#!/usr/bin/env python3
"""Two nodes are killed while a program overwrites a file, and its `close` fails. A duplicate of the descriptor stays open. Control: there is none.
Right outcome: after the restart of the nodes, the file keeps its content, and the edit is a conflict copy."""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until

STOPPED_NODES = ["austin-0", "austin-1"]


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "data").write_bytes(b"old")
    descriptor = os.open(mount / "data", os.O_WRONLY)
    if not IS_CONTROL:
        os.dup(descriptor)
    os.write(descriptor, b"new")
    cluster.kill_nodes(STOPPED_NODES)
    with contextlib.suppress(OSError):
        os.close(descriptor)
        return Result(False, "`close` has succeeded without a quorum")
    for name in STOPPED_NODES:
        cluster.run_dev("node start", name)

    def is_edit_saved() -> bool:
        with contextlib.suppress(OSError):
            return any(path.read_bytes() == b"new" for path in other_mount.iterdir())
        return False

    is_saved, content = wait_until(is_edit_saved, 90), (other_mount / "data").read_bytes()
    return Result(is_saved and content == b"old", f"{is_saved=}, {content=}")


run_case(check_file)
