#!/usr/bin/env python3
"""An idle editor at austin has read a file, munich rewrites it, and a lock moves the mount to that version. Another handle uses the new
version, and the editor then writes one byte, or calls a fallocate without effect. Control: the editor does nothing.
Right outcome: the other handle never reads or edits the old version, which munich's has replaced."""

import contextlib
import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

OLD, NEW = b"o" * 8, b"m" * 8


def check_handles(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    editors, failures = {}, {}
    for name in "locked_reader", "fallocate", "second_editor":
        (austin / name).write_bytes(OLD)
        editors[name] = os.open(austin / name, os.O_RDWR), os.open(austin / name, os.O_RDONLY)
        os.read(editors[name][0], 100)
    cluster.sync_sites()
    for name in editors:
        (munich / name).write_bytes(NEW)
    cluster.sync_sites()
    for name, (editor, other) in editors.items():
        fcntl.flock(other, fcntl.LOCK_SH)
        if name == "second_editor":
            os.close(other)
            other = os.open(austin / name, os.O_RDWR)
        content = os.read(other, 4)
        assert content == NEW[:4]
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                os.posix_fallocate(editor, 0, 4) if name == "fallocate" else os.pwrite(editor, b"E", 0)
                os.fsync(editor)
        if name == "second_editor":
            os.close(editor)
            fcntl.flock(other, fcntl.LOCK_EX)
            os.pwrite(other, b"F", 1)
            content = os.pread(other, 100, 0)
        else:
            content += os.read(other, 100)
        if b"o" in content:
            failures[name] = content
    return Result(not failures, f"{failures=}")


run_case(check_handles)
