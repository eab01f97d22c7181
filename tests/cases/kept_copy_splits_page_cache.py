#!/usr/bin/env python3
"""A process at austin keeps a file open. Munich writes it concurrently, and a user keeps austin's version with
`conflicts resolve --keep this`. The process then opens the file again, writes through each descriptor in turn, and reads through
both after each write. Control: munich does not write.
Right outcome: each read returns the last write."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_handles(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    first = os.open(austin / "f", os.O_RDWR | os.O_CREAT, 0o644)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    os.write(first, b"one")
    os.fsync(first)
    if not IS_CONTROL:
        (munich / "f").write_bytes(b"stray write")
    cluster.run_dev("heal")
    cluster.sync_sites()
    for copy in austin.glob("f.conflict-austin-*"):
        run_command(BINARY, "conflicts", "resolve", copy, "--keep", "this")
    second = os.open(austin / "f", os.O_RDWR)
    reads, expected = [], []
    for index, writer in enumerate([first, second] * 2):
        os.pwrite(writer, b"%03d" % index, 0)
        reads += [os.pread(reader, 3, 0) for reader in (first, second)]
        expected += [b"%03d" % index] * 2
    return Result(reads == expected, f"reads={reads}")


run_case(check_handles)
