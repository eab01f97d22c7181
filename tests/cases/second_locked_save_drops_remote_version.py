#!/usr/bin/env python3
"""An editor at austin reads a file without a lock, and saves its buffer under `flock`. Munich rewrites the file, and the editor, which is
the only handle at its site, saves under `flock` again without a read. Control: the first save is left out.
Right outcome: the version of munich remains, beside the editor's."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def save_buffer(editor: int, content: bytes) -> None:
    fcntl.flock(editor, fcntl.LOCK_EX)
    os.lseek(editor, 0, os.SEEK_END)
    os.pwrite(editor, content, 0)
    fcntl.flock(editor, fcntl.LOCK_UN)


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"oooooo")
    editor = os.open(path, os.O_RDWR)
    os.read(editor, 6)
    if not IS_CONTROL:
        save_buffer(editor, b"1ooooo")
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich")
    cluster.sync_sites()
    save_buffer(editor, b"12oooo")
    os.close(editor)
    cluster.sync_sites()
    contents = sorted(each.read_bytes() for each in munich.glob("f*"))
    return Result(contents == [b"12oooo", b"munich"], f"{contents=}")


run_case(check_versions)
