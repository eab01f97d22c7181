#!/usr/bin/env python3
"""A mount of austin maps a file for writing. Munich removes it, and the next `msync` revives it. 5 s later, a second mount of austin
maps it for writing too. Control: munich does not remove the file.
Right outcome: both mappings show one file, so an increment through each gives a count of 2."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_second_mapping(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, other_austin, munich = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")
    (austin / "counter").write_bytes(bytes(2))
    first = mmap.mmap(os.open(austin / "counter", os.O_RDWR), 2)
    cluster.sync_sites()
    if not IS_CONTROL:
        (munich / "counter").unlink()
    cluster.sync_sites()
    first[1] = 1
    first.flush()
    time.sleep(5)
    second = mmap.mmap(os.open(other_austin / "counter", os.O_RDWR), 2)
    for mapping in first, second:
        mapping[0] += 1
    for mapping in first, second:
        mapping.flush()
    contents = [first[:], second[:], (austin / "counter").read_bytes(), (other_austin / "counter").read_bytes()]
    return Result(set(contents) == {b"\2\1"} and os.listdir(austin) == ["counter"], f"{contents=}, names={os.listdir(austin)}")


run_case(check_second_mapping)
