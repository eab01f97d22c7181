#!/usr/bin/env python3
"""munich writes 16 MiB to `f` and deletes it, while austin edits `f`. munich is lost before its data arrives, and is retired.
The operator adds tokyo in its place. Control: munich does not delete `f`.
Right outcome: `sync` succeeds, because tokyo holds all data that exists."""

import os
import shutil
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_added_site(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_text("base")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "f").write_text("edit of austin")
    (munich / "f").write_bytes(os.urandom(16 * MIB))
    if not IS_CONTROL:
        (munich / "f").unlink()
    (munich / "marker").touch()
    cluster.run_dev("heal")
    assert wait_until((austin / "marker").exists, 20), "the marker did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])
    cluster.run_admin("site retire", "munich")
    for directory in (cluster.directory / "data").glob("munich-*"):
        shutil.rmtree(directory)
    cluster.sync_sites()
    cluster.run_dev("site add", "tokyo")
    command = cluster.run_admin("sync", "--timeout", 50, check=False)
    return Result(command.returncode == 0, f"sync: {command.stdout[-150:]}; status: {cluster.get_status()['summary']}")


run_case(check_added_site)
