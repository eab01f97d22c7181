#!/usr/bin/env python3
"""A process at munich has f open with O_WRONLY. Its data has not arrived, and munich is cut off. A second mount of munich replaces the whole
content. One node of munich is then paused, and the process writes at offset 0. Each node is paused in turn, with another file.
Control: no node is paused. Right outcome: after the node resumes, fsync, a read on the same mount and close succeed (C6, C26)."""

import os
import time
from functools import partial
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

NODE_NAMES = [f"munich-{index}" for index in range(3)]


def check_writes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 1 --mounts 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, first, second = [cluster.get_mount(*mount) for mount in [("austin", 0), ("munich", 0), ("munich", 1)]]
    for name in NODE_NAMES:
        (austin / name).write_bytes(os.urandom(20 * MIB))
    (austin / "marker").touch()
    assert wait_until((first / "marker").exists, 60)
    cluster.run_dev("partition", "munich")
    errors = []
    for name in NODE_NAMES:
        descriptor = os.open(first / name, os.O_WRONLY)
        (second / name).write_bytes(b"new\n")
        if not IS_CONTROL:
            cluster.run_dev("node pause", name)
        os.write(descriptor, b"N")
        if not IS_CONTROL:
            cluster.run_dev("node resume", name)
        time.sleep(2)
        calls = {"fsync": partial(os.fsync, descriptor), "read": (first / name).read_bytes, "close": partial(os.close, descriptor)}
        for call_name, call in calls.items():
            try:
                call()
            except OSError as error:
                errors.append(f"{call_name} of {name}: {error.strerror}")
    contents = [(second / name).read_bytes() for name in NODE_NAMES]
    return Result(not errors and set(contents) == {b"New\n"}, f"{errors=}, {contents=}")


run_case(check_writes)
