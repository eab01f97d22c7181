#!/usr/bin/env python3
"""An editor at austin loads a file under a lock, releases that, and keeps its descriptor. Munich saves an edit. A viewer on the
mount of the editor takes a shared lock. The editor then saves. Control: the viewer takes no lock. Right outcome: both versions exist."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"base")
    editor, viewer = os.open(austin / "f", os.O_RDWR), os.open(austin / "f", os.O_RDONLY)
    fcntl.flock(editor, fcntl.LOCK_SH)
    content = os.pread(editor, 99, 0)
    fcntl.flock(editor, fcntl.LOCK_UN)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"base+munich")
    cluster.sync_sites()
    if not IS_CONTROL:
        fcntl.flock(viewer, fcntl.LOCK_SH)
        fcntl.flock(viewer, fcntl.LOCK_UN)
    os.pwrite(editor, content + b"+austin", 0)
    os.close(editor)
    cluster.sync_sites()
    contents = sorted(path.read_bytes() for path in munich.glob("f*"))
    return Result(contents == [b"base+austin", b"base+munich"], f"{contents=}")


run_case(check_file)
