#!/usr/bin/env python3
"""A mount of austin maps a file for writing. Munich removes it, and the next `msync` revives it. 5 s later, a second mount of austin
maps it for writing too. Control: munich does not remove the file.
Right outcome: the second `mmap` fails, because one mount at a time can map a file for writing."""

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
    try:
        second = mmap.mmap(os.open(other_austin / "counter", os.O_RDWR), 2)
    except OSError as error:
        return Result(True, f"the second mmap failed: {error.strerror}")
    for mapping in first, second:
        mapping[0] += 1
    for mapping in first, second:
        mapping.flush()
    return Result(False, f"both mounts have mapped the file; counter={(austin / 'counter').read_bytes()[0]} after 2 increments")


run_case(check_second_mapping)
