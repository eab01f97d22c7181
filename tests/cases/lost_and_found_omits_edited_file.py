#!/usr/bin/env python3
"""Both sites hold a file. munich packs it into a large backup, then changes its middle and appends to it. munich is lost before the
backup has crossed. Control: the change is at the start of the file.
Right outcome: the version "that was current at the time of a lost write, and that the lost site then overwrote" is in lost+found."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case


def check_lost_and_found(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    content = os.urandom(100_000)
    (munich / "design").write_bytes(content)
    cluster.sync_sites()
    (munich / "design.archive").write_bytes(os.urandom(30 * MIB + 1) + content)
    with open(munich / "design", "r+b") as file:
        os.pwrite(file.fileno(), bytes(80_000), 0 if IS_CONTROL else 10_000)
        os.pwrite(file.fileno(), b"appended", len(content))
    time.sleep(4)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    output = cluster.run_admin("site retire", "munich").stdout
    holders = [path.name for path in austin.rglob("*") if path.is_file() and path.read_bytes() == content]
    return Result(bool(holders), f"files with the earlier content: {holders}; `site retire` printed: {output}")


run_case(check_lost_and_found)
