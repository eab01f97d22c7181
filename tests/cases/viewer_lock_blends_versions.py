#!/usr/bin/env python3
"""An editor at austin reads a file to its end through O_RDWR, and never locks it. Munich saves a shorter version. A viewer on the mount
of the editor takes a shared lock. The editor then writes at its offset. Control: no lock. Right outcome: both versions exist, unmixed."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"one;two;three;")
    editor, viewer = os.open(austin / "f", os.O_RDWR), os.open(austin / "f", os.O_RDONLY)
    os.read(editor, 99)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich;")
    cluster.sync_sites()
    if not IS_CONTROL:
        fcntl.flock(viewer, fcntl.LOCK_SH)
        fcntl.flock(viewer, fcntl.LOCK_UN)
    os.write(editor, b"four;")
    os.close(editor)
    cluster.sync_sites()
    contents = sorted(path.read_bytes() for path in munich.glob("f*"))
    return Result(contents == [b"munich;", b"one;two;three;four;"], f"{contents=}")


run_case(check_file)
