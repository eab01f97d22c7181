#!/usr/bin/env python3
"""An editor at austin has read a file, and munich rewrites it. Another process locks and unlocks it through an earlier handle, then opens
it O_RDWR and never uses that handle. The editor writes. Control: that open is O_RDONLY. Right outcome: the write succeeds, and both versions remain."""

import fcntl
import os
import signal
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case


def open_file(path: Path, viewer: int, is_open) -> None:
    fcntl.flock(viewer, fcntl.LOCK_SH)
    fcntl.flock(viewer, fcntl.LOCK_UN)
    os.open(path, os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    is_open.set()
    signal.pause()


def check_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"oooo")
    editor, viewer, is_open = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY), PROCESS_CONTEXT.Event()
    os.read(editor, 4)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich")
    cluster.sync_sites()
    PROCESS_CONTEXT.Process(target=open_file, args=(path, viewer, is_open)).start()
    is_open.wait()
    os.pwrite(editor, b"E", 0)
    os.close(editor)
    cluster.sync_sites()
    contents = [each.read_bytes() for each in munich.glob("f*")]
    return Result(sorted(contents) == [b"Eooo", b"munich"], f"{contents=}")


run_case(check_save)
