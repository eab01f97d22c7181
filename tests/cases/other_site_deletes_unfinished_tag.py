#!/usr/bin/env python3
"""A partition begins while austin creates a tag. munich lists the tree `.incomplete-NUMBER`, and tries to remove it.
`tag create` succeeds at austin. With ORDER=late, munich deletes the tree only after that. Control: munich deletes nothing.
Right outcome: after the merge, the tag that `tag create` has confirmed has all its files at both sites, and `tag verify` succeeds."""

import os
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

IS_LATE = os.environ.get("ORDER") == "late"


def count_files(top: Path) -> int:
    return sum(len(names) for _, _, names in os.walk(top))


def check_tag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "project/part").mkdir(parents=True)
    for index in range(10):
        (austin / f"project/part/{index}").write_text(str(index))
    for index in range(11):
        run_command(BINARY, "clone", austin / "project", austin / "copy")
        (austin / "copy").rename(austin / f"project/{index}")
    cluster.sync_sites()
    creation = subprocess.Popen([BINARY, "tag", "create", "release", austin / "project"])
    tags = munich / ".tags"
    wait_until(lambda: any(any(tree.rglob("part/0")) for tree in tags.glob(".incomplete-*")), 30)
    cluster.run_dev("partition", "munich")
    if IS_LATE:
        creation.wait()
    if not IS_CONTROL:
        run_command(BINARY, "tag", "delete", next(tags.glob(".incomplete-*")).name, munich, check=False)
    assert creation.wait() == 0
    expected_count = count_files(austin / ".tags/release")
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.sync_sites()
    counts = [count_files(mount / ".tags/release") for mount in (austin, munich)]
    verification = run_command(BINARY, "tag", "verify", "release", austin, check=False)
    listing = run_command(BINARY, "tag", "list", austin).stdout
    summary = f"the tag had {expected_count} files, and now has {counts}; verify: {verification.stdout[:60]}; list: {listing}"
    return Result(counts == [expected_count] * 2 and verification.returncode == 0, summary)


run_case(check_tag)
