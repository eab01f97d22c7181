#!/usr/bin/env python3
"""Two nodes are killed during the rewrite of a log, and its close fails. After their restart, a second mount reads the log,
appends one line and saves. Control: the failed writer does not use O_TRUNC.
Right outcome: the log has what the second mount has read, and the new line. An append removes no bytes."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

NEW_LINE = b"appended\n"
STOPPED_NODES = ["austin-0", "austin-1"]


def check_append(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    path.write_bytes(b"saved line\n" * 100)
    descriptor = os.open(path, os.O_WRONLY | (0 if IS_CONTROL else os.O_TRUNC))
    os.write(descriptor, os.urandom(MIB + 1))
    cluster.kill_nodes(STOPPED_NODES)
    try:
        os.close(descriptor)
        return Result(False, "close succeeded without a quorum")
    except OSError as error:
        close_error = error.strerror
    # The release of the handle repeats the commit, which must fail too.
    time.sleep(6)
    for name in STOPPED_NODES:
        cluster.run_dev("node start", name)
    assert wait_until(lambda: os.path.exists(other_path), 30)

    content_before = other_path.read_bytes()
    with open(other_path, "ab") as log:
        log.write(NEW_LINE)
    content = other_path.read_bytes()
    return Result(
        content == content_before + NEW_LINE,
        f"close gave '{close_error}'; the log then had {len(content_before)} bytes, and {len(content)} after an append",
    )


run_case(check_append)
