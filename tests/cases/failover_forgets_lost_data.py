#!/usr/bin/env python3
"""The nodes of a site lose their chunk directories, so no site holds a file. `status`, `sync` and `incomplete list` report that.
The nodes are then restarted in turn, which moves the leadership of the topology shard. Control: they are not restarted.
Right outcome: `sync` keeps failing and the file stays listed, because it was neither overwritten nor deleted."""

import os
import shutil
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until


def check_report(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 1")
    mount, nodes = cluster.get_mount("munich"), list(cluster.get_node_pids())
    (mount / "layout.gds").write_bytes(os.urandom(2 * MIB))
    cluster.sync_sites()
    cluster.run_dev("down")
    for node in nodes:
        for name in "chunks", "chunk-index":
            shutil.rmtree(cluster.directory / "data" / node / name)
    cluster.run_dev("up")

    def is_listed() -> bool:
        return "layout.gds" in run_command(BINARY, "incomplete", "list", mount, check=False).stdout

    assert wait_until(is_listed, 60), "the loss was never reported"
    time.sleep(2)
    assert not cluster.sync_sites(2, check=False), "sync succeeded before any restart"
    for node in nodes:
        if not IS_CONTROL:
            cluster.stop_node(node)
            cluster.run_dev("node start", node)
        time.sleep(1)
    is_synced, has_listing, status = cluster.sync_sites(3, check=False), is_listed(), cluster.get_status()
    start_time = time.monotonic()
    wait_until(is_listed, 60)
    return Result(
        has_listing and not is_synced,
        f"{is_synced=}, {has_listing=}, verdict={status['verdict']}; listed again after {time.monotonic() - start_time:.0f} s",
    )


run_case(check_report)
