#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich rewrites it. The editor locks, truncates and writes its old buffer. Between
the truncation and the write, a logger on another mount appends a line through an open handle. Control: it appends after the editor's close.
Right outcome: a version still has the bytes of munich, which nobody at austin has read."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"old\n")
    editor = os.open(austin / "f", os.O_RDWR)
    buffer = os.read(editor, 100)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"MUNICH\n")
    cluster.sync_sites()
    logger = os.open(cluster.get_mount("austin", 1) / "f", os.O_WRONLY | os.O_APPEND)

    def append_line() -> None:
        os.write(logger, b"line\n")
        os.close(logger)

    fcntl.flock(editor, fcntl.LOCK_EX)
    os.ftruncate(editor, 0)
    if not IS_CONTROL:
        append_line()
    os.pwrite(editor, buffer.upper(), 0)
    os.close(editor)
    if IS_CONTROL:
        append_line()
    cluster.sync_sites()
    versions = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(any(b"MUNICH" in content for content in versions.values()), f"{versions=}")


run_case(check_versions)
