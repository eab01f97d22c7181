#!/usr/bin/env python3
"""An editor and an appender at austin have a file open. Munich rewrites it, a viewer locks it and closes, and munich deletes it. The appender's
line revives it, and the appender closes. The editor, now the only handle, writes. Control: the viewer does not lock.
Right outcome: the write succeeds, and a version has it."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"oooo")
    editor, appender, viewer = (os.open(path, flags) for flags in (os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_RDONLY))
    os.read(editor, 4)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich")
    cluster.sync_sites()
    if not IS_CONTROL:
        fcntl.flock(viewer, fcntl.LOCK_SH)
        fcntl.flock(viewer, fcntl.LOCK_UN)
    os.close(viewer)
    (munich / "f").unlink()
    cluster.sync_sites()
    os.write(appender, b"line")
    os.close(appender)
    try:
        os.pwrite(editor, b"E", 0)
    except OSError as error:
        return Result(False, f"{error=}")
    os.close(editor)
    cluster.sync_sites()
    contents = [each.read_bytes() for each in munich.glob("f*")]
    return Result(any(each.startswith(b"E") for each in contents), f"{contents=}")


run_case(check_save)
