#!/usr/bin/env python3
"""An editor at austin has read a file through O_RDWR, and takes no locks. Munich saves its own edit. A viewer, another
process of the editor's mount that has the file open read-only, takes a shared lock. The editor then saves.
Control: the viewer takes no lock. Right outcome: both edits exist, one as a conflict copy."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

BASE = b"base\n"
EDITS = [b"edit of austin\n", b"edit of munich\n"]


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "design").write_bytes(BASE)
    cluster.sync_sites()
    barrier = PROCESS_CONTEXT.Barrier(2, timeout=60)

    def view_file() -> None:
        with (austin / "design").open("rb") as file:
            barrier.wait()
            barrier.wait()
            if not IS_CONTROL:
                fcntl.flock(file, fcntl.LOCK_SH)

    viewer = PROCESS_CONTEXT.Process(target=view_file)
    viewer.start()
    barrier.wait()
    descriptor = os.open(austin / "design", os.O_RDWR)
    content = os.read(descriptor, 100)
    (munich / "design").write_bytes(BASE + EDITS[1])
    cluster.sync_sites()
    barrier.wait()
    viewer.join()
    os.pwrite(descriptor, content + EDITS[0], 0)
    os.close(descriptor)
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("design*")}
    return Result(set(contents.values()) == {BASE + edit for edit in EDITS}, f"{contents=}")


run_case(check_versions)
