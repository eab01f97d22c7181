#!/usr/bin/env python3
"""A mount appends to files on several shards, and saves them all with one `fsync`. Another mount has all but the synced one
open. Right outcome: its `sendfile` then finds each append, without an `fstat`."""

import os
from pathlib import Path

from common import Cluster, Result, run_case

FILE_COUNT = 32
ROUND_COUNT = 15


def check_sendfile(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 8 --mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    for index in range(FILE_COUNT):
        (first / str(index)).mkdir()
    writers = [os.open(first / f"{index}/log", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
    readers = [os.open(second / f"{index}/log", os.O_RDONLY) for index in range(1, FILE_COUNT)]
    sink, miss_count = os.open(os.devnull, os.O_WRONLY), 0
    for offset in range(ROUND_COUNT):
        for writer in reversed(writers):
            os.write(writer, b"a")
        os.fsync(writers[0])
        miss_count += sum(os.sendfile(sink, reader, offset, 1) != 1 for reader in readers)
    return Result(miss_count == 0, f"sendfile missed {miss_count} appends")


run_case(check_sendfile)
