#!/usr/bin/env python3
"""An editor at austin has a file open, and munich overwrites it. Austin truncates it through /proc/self/fd. Both attempts of the kernel then
reach the editor's version, as they do for any path if remote writes overtake them. Control: munich does nothing.
Right outcome: the call truncates the editor's version, and that of munich remains."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_truncation(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "file").write_bytes(b"austin")
    with (austin / "file").open("r+b", buffering=0) as editor:
        cluster.sync_sites()
        if not IS_CONTROL:
            (munich / "file").write_bytes(b"munich")
        cluster.sync_sites()
        os.truncate(f"/proc/self/fd/{editor.fileno()}", 3)
        content = editor.read()
    contents = sorted(path.read_bytes() for path in austin.glob("file*"))
    expected = [b"aus"] if IS_CONTROL else [b"aus", b"munich"]
    return Result(content == b"aus" and contents == expected, f"{content=} {contents=}")


run_case(check_truncation)
