#!/usr/bin/env python3
"""A file has the hard links a and b. austin writes it through a while munich removes a. After the merge, munich restores the directory
with `--delete`. Control: austin's write has arrived before munich removes a.
Right outcome: `restore --delete` succeeds, and the directory has exactly the names of the snapshot."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_restoration(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = cluster.get_mount("austin") / "project", cluster.get_mount("munich") / "project"
    austin.mkdir()
    (austin / "a").write_text("old")
    os.link(austin / "a", austin / "b")
    run_command(BINARY, "snapshot", "create", "earlier", austin)
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_dev("partition", "austin")
    (austin / "a").write_text("new")
    if IS_CONTROL:
        cluster.sync_sites()
    (munich / "a").unlink()
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.sync_sites()
    before = sorted(os.listdir(munich))
    output = run_command(BINARY, "snapshot", "restore", munich, "--from", "earlier", "--delete").stdout
    cluster.sync_sites()
    after, conflicts = sorted(os.listdir(munich)), run_command(BINARY, "conflicts", "list", munich).stdout
    return Result(after == ["a", "b"], f"before: {before}; after: {after}; restore: {output}; conflicts list: {conflicts}")


run_case(check_restoration)
