#!/usr/bin/env python3
"""A program maps 1,000 small files, stores to each, and calls `mkdir`. With 16,000 files, a thread for each would abort the mount.
Control: 100 files. Right outcome: another mount reads all stores, and the mount has fewer than 500 threads."""

import mmap
import os
import resource
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case

FILE_COUNT = 100 if IS_CONTROL else 1000
MAX_THREAD_COUNT = 500


def check_threads(work_directory: Path) -> Result:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    names, (pid,) = list(map(str, range(FILE_COUNT))), find_processes(mount)
    for name in names:
        (mount / name).write_bytes(b"old")
    mappings = [mmap.mmap(os.open(mount / name, os.O_RDWR), 0) for name in names]
    for mapping in mappings:
        mapping[:] = b"new"
    (mount / "marker").mkdir()
    # An idle thread stays for 10 s.
    thread_count = len(os.listdir(f"/proc/{pid}/task"))
    contents = {(other_mount / name).read_bytes() for name in names}
    return Result(contents == {b"new"} and thread_count < MAX_THREAD_COUNT, f"{contents=}, {thread_count=}")


run_case(check_threads)
