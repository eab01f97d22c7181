#!/usr/bin/env python3
"""A logger writes a header and calls fsync. Another mount appends a line and closes. The logger then appends with
RWF_APPEND. No calls overlap. Control: a local directory. Right outcome: the log has all three lines."""

import os
from pathlib import Path

from common import Result, run_case, start_cluster_or_control


def check_content(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    with path.open("wb", buffering=0) as log:
        log.write(b"header\n")
        os.fsync(log)
        with other_path.open("ab") as other_log:
            other_log.write(b"one\n")
        os.pwritev(log.fileno(), [b"two\n"], 0, os.RWF_APPEND)
    content = other_path.read_bytes()
    return Result(content == b"header\none\ntwo\n", f"content={content!r}")


run_case(check_content)
