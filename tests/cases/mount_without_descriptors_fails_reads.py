#!/usr/bin/env python3
"""A mount whose process may have 256 descriptors has 400 files open. Another mount extends them, and then shortens them.
Control: the mount keeps its limit. Right outcome: each handle reads the new content."""

import os
import resource
from collections import Counter
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case

FILE_COUNT = 400


def read_handle(descriptor: int) -> bytes | str:
    try:
        return os.pread(descriptor, 99, 0)
    except OSError as error:
        return str(error)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    reader, writer = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
    if not IS_CONTROL:
        resource.prlimit(min(find_processes(reader)), resource.RLIMIT_NOFILE, (256, 256))
    descriptors: list[int] = []
    for content in b"old", b"longer", b"s":
        for index in range(FILE_COUNT):
            (writer / str(index)).write_bytes(content)
        descriptors = descriptors or [os.open(reader / str(index), os.O_RDONLY) for index in range(FILE_COUNT)]
        results = Counter(read_handle(descriptor) for descriptor in descriptors)
        if results[content] != FILE_COUNT:
            return Result(False, f"expected {content!r}; got {results}")
    return Result(True, "all handles read each version")


run_case(check_reads)
