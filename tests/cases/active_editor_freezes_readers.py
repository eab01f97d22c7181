#!/usr/bin/env python3
"""A read-only handle at austin follows a log, as `tail -f` does. Another handle of that mount has it open with O_RDWR, and has saved a write.
Munich appends a line and then creates `done`. Once austin sees `done`, the reader calls `fstat` and `read`.
Control: it has not written. Right outcome: the reader gets the line."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_reader(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "log").write_bytes(b"line 1\n")
    cluster.sync_sites()
    with open(austin / "log", "rb", buffering=0) as reader, open(austin / "log", "r+b", buffering=0) as editor:
        if not IS_CONTROL:
            editor.write(b"line")
            os.fsync(editor)
            cluster.sync_sites()
        with open(munich / "log", "ab") as writer:
            writer.write(b"line 2\n")
        (munich / "done").touch()
        cluster.sync_sites()
        assert (austin / "done").exists()
        size, content = os.fstat(reader.fileno()).st_size, reader.read()
    return Result(content == b"line 1\nline 2\n", f"size={size} content={content!r}")


run_case(check_reader)
