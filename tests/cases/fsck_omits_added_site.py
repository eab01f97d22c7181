#!/usr/bin/env python3
"""An administrator's cluster file lacks the added site haifa, which is down. Control: the file has haifa.
Right outcome: `fsck` does not report that all sites hold the same valid tree."""

import shutil
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_fsck(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    cluster.run_dev("site add", "haifa")
    administrator_directory = work_directory / "administrator"
    shutil.copytree(cluster.directory / "certificates", administrator_directory / "certificates")
    text = (cluster.directory / "cluster.toml").read_text()
    (administrator_directory / "cluster.toml").write_text(text if IS_CONTROL else text[: text.rindex("[[sites]]")])
    cluster.sync_sites()
    cluster.kill_nodes(["haifa-0", "haifa-1", "haifa-2"])
    result = run_command(BINARY, "fsck", "--cluster", administrator_directory, check=False)
    expected = "failed at haifa" if IS_CONTROL else "cluster file lacks a site"
    return Result(result.returncode == 1 and expected in result.stdout, f"status {result.returncode}: {result.stdout[-200:]}")


run_case(check_fsck)
