#!/usr/bin/env python3
"""A process at austin keeps a file open. Munich writes it concurrently, and a user keeps austin's version with
`conflicts resolve --keep this`. The process then calls `fchmod` with mode 600, and writes. Control: munich does not write.
Right outcome: no file that others can read has the bytes that were written after the `fchmod`."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_mode(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    first = os.open(austin / "f", os.O_WRONLY | os.O_CREAT, 0o644)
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
    os.fchmod(first, 0o600)
    os.write(first, b" private")
    os.close(first)
    cluster.sync_sites()
    mode, content = (munich / "f").stat().st_mode & 0o777, (munich / "f").read_bytes()
    return Result(mode == 0o600 or b"private" not in content, f"mode={mode:o} content={content!r}")


run_case(check_mode)
