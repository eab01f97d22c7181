#!/usr/bin/env python3
"""The data of f has not reached munich, which is cut off. A process there tries to overwrite one byte, and shrinks f, which fails. A second
mount of munich then saves new content, as by `cp new f`, and the process closes its descriptor. Control: it closes before that save.
Right outcome: f has the new content. With HEAL=1, the partition heals before the `close`."""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

NEW_CONTENT = b"n" * 3 * MIB


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, first, second = [cluster.get_mount(*mount) for mount in [("austin", 0), ("munich", 0), ("munich", 1)]]
    (austin / "f").write_bytes(os.urandom(8 * MIB))
    (austin / "marker").touch()
    assert wait_until((first / "marker").exists, 60), "the names did not reach munich"
    cluster.run_dev("partition", "munich")
    with contextlib.suppress(OSError), (first / "f").open("r+b", buffering=0) as file:
        with contextlib.suppress(OSError):
            file.write(b"W")
        try:
            file.truncate(2 * MIB)
            return Result(False, "ftruncate succeeded, so the data had arrived before the partition")
        except OSError as error:
            truncation_error = error.strerror
        if not IS_CONTROL:
            (second / "f").write_bytes(NEW_CONTENT)
        if os.environ.get("HEAL") == "1":
            cluster.run_dev("heal")
            cluster.sync_sites()
    if IS_CONTROL:
        (second / "f").write_bytes(NEW_CONTENT)
    content = (second / "f").read_bytes()
    summary = f"{truncation_error=}; f has {len(content)} of {len(NEW_CONTENT)} bytes, and starts with {content[:4]!r}"
    return Result(content == NEW_CONTENT, f"{summary}; names={sorted(os.listdir(second))}")


run_case(check_content)
