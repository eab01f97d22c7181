#!/usr/bin/env python3
"""A process opens the result of an earlier run with O_TRUNC, and then starts a thread that creates the marker `started`.
A second mount sees the marker, and reads the result. Control: the thread that has truncated creates the marker.
Right outcome: the result is empty, because the truncation precedes the marker."""

import threading
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (mount / "result").write_bytes(b"PASSED")
    with open(mount / "result", "wb"):
        if IS_CONTROL:
            (mount / "started").mkdir()
        else:
            thread = threading.Thread(target=(mount / "started").mkdir)
            thread.start()
            thread.join()
        assert (other_mount / "started").exists()
        content = (other_mount / "result").read_bytes()
    return Result(content == b"", f"after the marker, the second mount reads {content!r}")


run_case(check_order)
