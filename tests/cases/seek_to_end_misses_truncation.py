#!/usr/bin/env python3
"""A program keeps a journal open. Another mount of the site rewrites it shorter, and closes it. The program
waits for a marker of that, seeks to the end and writes a record. No calls overlap.
Control: it repeats the seek. Right outcome: the record follows the new content."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

COMPACTED = b"compacted\n"
RECORD = b"new record\n"


def check_offset(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = [cluster.get_mount("austin", index) for index in range(2)]
    failures = []
    for name, flags in ("O_WRONLY", os.O_WRONLY), ("O_RDWR", os.O_RDWR), ("O_RDONLY", os.O_RDONLY):
        (first / name).write_bytes(b"old record\n" * 1000)
        descriptor = os.open(first / name, flags)
        (second / name).write_bytes(COMPACTED)
        (second / f"{name}.done").touch()
        assert (first / f"{name}.done").exists()
        for _ in range(2 if IS_CONTROL else 1):
            offset = os.lseek(descriptor, 0, os.SEEK_END)
        if flags != os.O_RDONLY:
            os.write(descriptor, RECORD)
        os.close(descriptor)
        zero_count = (second / name).read_bytes().count(0)
        if offset != len(COMPACTED) or zero_count > 0:
            failures.append(f"{name}: offset={offset} instead of {len(COMPACTED)}, {zero_count} zeros in the saved file")
    return Result(not failures, f"failures={failures}")


run_case(check_offset)
