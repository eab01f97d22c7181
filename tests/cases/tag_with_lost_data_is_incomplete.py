#!/usr/bin/env python3
"""Austin tags a tree, and is lost before the data has crossed a slow link. Retirement empties the file of the tag.
Right outcome: `tag list` does not report that munich holds the tag with all its data."""

import json
import os
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, run_case, run_command, wait_until

FILE_BYTES = 32 * MIB


def check_tag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 4")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "release").mkdir()
    (austin / "release/top.gds").write_bytes(os.urandom(FILE_BYTES))
    run_command(BINARY, "tag", "create", "first", austin / "release")
    assert wait_until((munich / ".tags/first").exists, 30)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    cluster.run_admin("site retire", "austin")
    assert run_command(BINARY, "tag", "verify", "first", munich, check=False).returncode == 1
    sites = json.loads(run_command(BINARY, "tag", "list", munich, "--json").stdout)[0]["sites"]
    return Result(not any(site["is_complete"] for site in sites), f"{sites=}")


run_case(check_tag)
