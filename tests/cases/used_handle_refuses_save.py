#!/usr/bin/env python3
"""An editor at austin has read a file, and munich rewrites it. Another process locks, unlocks and reads it through an earlier O_RDWR handle,
which stays open. The editor writes. Control: that handle is O_RDONLY.
Right outcome: the write is a version of its own, or fails with ESTALE and has no effect. It succeeds once that process has gone."""

import errno
import fcntl
import os
import signal
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case


def read_after_lock(viewer: int, has_read) -> None:
    fcntl.flock(viewer, fcntl.LOCK_SH)
    fcntl.flock(viewer, fcntl.LOCK_UN)
    os.pread(viewer, 6, 0)
    has_read.set()
    signal.pause()


def check_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"oooo")
    editor, has_read = os.open(path, os.O_RDWR), PROCESS_CONTEXT.Event()
    viewer = os.open(path, os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    os.read(editor, 4)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich")
    cluster.sync_sites()
    process = PROCESS_CONTEXT.Process(target=read_after_lock, args=(viewer, has_read))
    process.start()
    has_read.wait()
    try:
        os.pwrite(editor, b"E", 0)
    except OSError as error:
        if error.errno != errno.ESTALE or os.pread(viewer, 9, 0) != b"munich":
            return Result(False, f"{error=}")
        process.kill()
        process.join()
        os.pwrite(editor, b"E", 0)
    os.close(editor)
    cluster.sync_sites()
    contents = [each.read_bytes() for each in munich.glob("f*")]
    return Result(sorted(contents) == [b"Eooo", b"munich"], f"{contents=}")


run_case(check_save)
