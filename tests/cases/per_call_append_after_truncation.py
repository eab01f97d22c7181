#!/usr/bin/env python3
"""A logger appends with RWF_APPEND and fsync. Another mount truncates the log, and the logger appends two more lines.
The calls do not overlap. Control: O_APPEND. Right outcome: the log has exactly those two lines."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first_path, second_path = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    descriptor = os.open(first_path, os.O_WRONLY | os.O_CREAT | (os.O_APPEND if IS_CONTROL else 0))

    def append_line(line: bytes) -> None:
        os.pwritev(descriptor, [line], 0, os.RWF_APPEND)
        os.fsync(descriptor)

    append_line(b"before the rotation\n")
    os.truncate(second_path, 0)
    append_line(b"one\n")
    append_line(b"two\n")
    os.close(descriptor)
    content = second_path.read_bytes()
    return Result(content == b"one\ntwo\n", f"content={content!r}")


run_case(check_content)
