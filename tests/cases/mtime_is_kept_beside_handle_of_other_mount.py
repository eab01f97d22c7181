#!/usr/bin/env python3
"""A process sizes a new file, stores to its mapping, sets its times by futimens, and then calls munmap and close. Another
mount has an idle handle of the file. Control: a local directory.
Right outcome: the file has the mtime that was set, whatever the access mode of the idle handle is."""

import mmap
import os
from pathlib import Path

from common import Result, run_case, start_cluster_or_control

MTIME = 1_000_000_000


def check_mtimes(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    mtimes = {}
    for mode in "rb", "ab", "r+b", "a+b":
        paths = [cluster.get_mount("austin", index) / f"output-{mode}" for index in range(2)]
        with open(paths[0], "w+b", buffering=0) as file, open(paths[1], mode):
            file.truncate(3)
            with mmap.mmap(file.fileno(), 3) as mapping:
                mapping[:] = b"new"
                os.utime(file.fileno(), (MTIME, MTIME))
        mtimes[mode] = int(paths[0].stat().st_mtime)
    return Result(set(mtimes.values()) == {MTIME}, f"mtimes={mtimes}, expected {MTIME}")


run_case(check_mtimes)
