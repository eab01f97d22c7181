#!/usr/bin/env python3
"""A process at austin keeps a log open. Munich writes the log concurrently, so austin's version becomes a conflict copy. A user runs
`chmod -R g+w` on the directory, and keeps that version with `conflicts resolve --keep this`. The process then appends and calls
`fsync`. Control: no `chmod`.
Right outcome: some file has the saved line."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_later_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    with open(austin / "log", "ab", buffering=0) as log:
        cluster.sync_sites()
        cluster.run_dev("partition", "austin")
        log.write(b"line 1\n")
        os.fsync(log)
        (munich / "log").write_bytes(b"stray write\n")
        cluster.run_dev("heal")
        cluster.sync_sites()
        (copy,) = austin.glob("log.conflict-austin-*")
        if not IS_CONTROL:
            run_command("chmod", "-R", "g+w", austin)
        run_command(BINARY, "conflicts", "resolve", copy, "--keep", "this")
        cluster.sync_sites()
        log.write(b"line 2\n")
        os.fsync(log)
    cluster.sync_sites()
    tree = {path.name: path.read_bytes() for path in munich.iterdir()}
    return Result(b"line 1\nline 2\n" in tree.values(), f"fsync and close succeeded; tree={tree}")


run_case(check_later_save)
