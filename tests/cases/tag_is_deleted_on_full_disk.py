#!/usr/bin/env python3
"""The disks of a site fill so far that it accepts only deletions. A tag holds the only copy of a large file.
Right outcome: `tag delete` succeeds, because nothing else can free that data."""

import os
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, limit_disks, reduce_free_space, run_case, run_command, wait_until


def check_deletion(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount = cluster.get_mount("austin")
    limit_disks(cluster, "austin")
    (mount / "release").mkdir()
    (mount / "release/top.gds").write_bytes(os.urandom(40 * MIB))
    run_command(BINARY, "tag", "create", "first", mount / "release")
    run_command("rm", "-r", mount / "release")
    for directory in (cluster.directory / "data").glob("austin-*"):
        reduce_free_space(directory, 3 * MIB)
    assert wait_until(lambda: run_command("mktemp", "-p", mount, check=False).returncode != 0, 30)
    deletion = run_command(BINARY, "tag", "delete", "first", mount, check=False)
    names = os.listdir(mount / ".tags")
    return Result(deletion.returncode == 0 and not names, f"{deletion.stdout=}, {names=}")


run_case(check_deletion, needs_root=True)
