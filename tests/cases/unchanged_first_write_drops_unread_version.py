#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich changes its second line. The editor locks, and writes its old buffer back
line by line, with an `fsync` after each. The first line is unchanged. Control: the editor has changed the first line too.
Right outcome: a version still has the line of munich, which nobody at austin has read."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(b"header\nformer\nfooter\n")
    editor = os.open(austin / "f", os.O_RDWR)
    lines = os.read(editor, 100).replace(b"footer", b"AUSTIN").splitlines(keepends=True)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"header\nMUNICH\nfooter\n")
    cluster.sync_sites()
    fcntl.flock(editor, fcntl.LOCK_EX)
    for index, line in enumerate(lines):
        os.pwrite(editor, line.upper() if IS_CONTROL else line, 7 * index)
        os.fsync(editor)
    os.close(editor)
    cluster.sync_sites()
    versions = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(any(b"MUNICH" in content for content in versions.values()), f"{versions=}")


run_case(check_versions)
