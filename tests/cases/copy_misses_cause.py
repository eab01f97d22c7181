#!/usr/bin/env python3
"""A process has read a file and keeps it open. Another mount overwrites it. The process copies it by copy_file_range, twice in turn.
Control: it calls fstat first. Right outcome: each copy has the new bytes."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    (second / "result").write_bytes(b"old")
    descriptor, expected_contents, contents = os.open(first / "result", os.O_RDONLY), [b"one", b"two"], []
    assert os.read(descriptor, 3) == b"old"
    for content in expected_contents:
        (second / "result").write_bytes(content)
        if IS_CONTROL:
            os.fstat(descriptor)
        with (first / "copy").open("wb") as copy:
            os.copy_file_range(descriptor, copy.fileno(), 3, 0)
        contents.append((first / "copy").read_bytes())
    return Result(contents == expected_contents, f"{contents=}")


run_case(check_copies)
