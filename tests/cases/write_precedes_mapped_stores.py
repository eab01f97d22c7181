#!/usr/bin/env python3
"""A worker stores to a mapping of `cause`, appends to `effect`, and keeps both open. Its parent then makes the mount save
`effect`, by a mkdir or by another mount's edit. It also tries a read, which need not save it.
Control: the worker uses pwrite instead of the mapping.
Right outcome: another site that shows the append shows the stores too."""

import mmap
import os
import time
from collections.abc import Callable
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case


def read_remote_files(cluster: Cluster, name: str, trigger_commit: Callable[[Path], object]) -> tuple[bytes, bytes]:
    directory, has_written = cluster.get_mount("austin") / name, PROCESS_CONTEXT.Event()
    directory.mkdir()
    (directory / "cause").write_bytes(b"old")

    def write_files() -> None:
        effect = os.open(directory / "effect", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        cause = os.open(directory / "cause", os.O_RDWR)
        mapping = mmap.mmap(cause, 3)
        if IS_CONTROL:
            os.pwrite(cause, b"new", 0)
        else:
            mapping[:] = b"new"
        os.write(effect, b"done")
        has_written.set()
        time.sleep(200)

    worker = PROCESS_CONTEXT.Process(target=write_files)
    worker.start()
    assert has_written.wait(20)
    trigger_commit(directory)
    cluster.sync_sites()
    remote_directory = cluster.get_mount("munich") / name
    contents = (remote_directory / "effect").read_bytes(), (remote_directory / "cause").read_bytes()
    worker.kill()
    worker.join()
    return contents


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    contents = {
        "mkdir": read_remote_files(cluster, "mkdir", lambda directory: (directory / "other").mkdir()),
        "edit": read_remote_files(cluster, "edit", lambda _: os.truncate(cluster.get_mount("austin", 1) / "edit/effect", 4)),
    }
    after_read = read_remote_files(cluster, "read", lambda directory: (directory / "effect").read_bytes())
    is_passed = set(contents.values()) == {(b"done", b"new")} and (after_read[0] == b"" or after_read == (b"done", b"new"))
    return Result(is_passed, f"effect and cause by trigger: {contents}, {after_read=}")


run_case(check_order)
