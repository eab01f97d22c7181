#!/usr/bin/env python3
"""A thread calls `stat` on `a`. Another mount renames `a` to `b`. The thread's next call is `lchmod` (which glibc performs through
`O_PATH`) or `inotify_add_watch` on `b`. Control: no `stat` before the rename.
Right outcome: `lchmod` succeeds, and the watch reports a later write through the same mount."""

import ctypes
import os
import select
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

LIBC = ctypes.CDLL(None, use_errno=True)
IN_MODIFY = 2


def check_calls(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = cluster.get_mount("austin"), cluster.get_mount("austin", 1)

    def publish_file(name: str) -> bytes:
        (second / f"{name}.tmp").write_text("data")
        if not IS_CONTROL:
            (first / f"{name}.tmp").stat()
        run_command("mv", second / f"{name}.tmp", second / name)
        return bytes(first / name)

    lchmod_error = os.strerror(ctypes.get_errno()) if LIBC.lchmod(publish_file("a"), 0o600) < 0 else None
    watcher = LIBC.inotify_init()
    assert LIBC.inotify_add_watch(watcher, publish_file("b"), IN_MODIFY) >= 0
    run_command("sh", "-c", "echo line >> b", cwd=first)
    has_event = bool(select.select([watcher], [], [], 2)[0])
    return Result(lchmod_error is None and has_event, f"{lchmod_error=}, {has_event=}")


run_case(check_calls)
