#!/usr/bin/env python3
"""One mount saves one letter after another in the first and the last byte of a file of 128 MiB. On a second mount, one
process reads it with single calls, and another calls stat. Control: no stat. Right outcome: each read has one letter."""

import itertools
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 20
FILE_BYTES = 128 * MIB


def overwrite_file(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    for letter in itertools.cycle(b"bcdefghijklmnopqrstuvwxyz"):
        for offset in 0, FILE_BYTES - 1:
            os.pwrite(descriptor, bytes([letter]), offset)
        os.fsync(descriptor)
        time.sleep(1)


def poll_attributes(path: Path) -> None:
    while not IS_CONTROL:
        path.stat()


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "data" for index in range(2))
    path.touch()
    os.truncate(path, FILE_BYTES)
    PROCESS_CONTEXT.Process(target=overwrite_file, args=(path,)).start()
    PROCESS_CONTEXT.Process(target=poll_attributes, args=(other_path,)).start()
    descriptor, deadline, read_count = os.open(other_path, os.O_RDONLY), time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline:
        content = os.pread(descriptor, FILE_BYTES, 0)
        read_count += 1
        if content[0] != content[-1]:
            return Result(False, f"read {read_count} has the letters {content[:1]!r} and {content[-1:]!r}")
    return Result(True, f"each of {read_count} reads has one letter")


run_case(check_reads)
