#!/usr/bin/env python3
"""bengaluru has been cut off for 35 s. All nodes of austin are killed and started again with their disks, as in a power loss,
and a user saves a file there. Right outcome: munich has the file within 30 s, without an administrator's command, and bengaluru
has it after the partition."""

import time
from pathlib import Path

from common import Cluster, Result, run_case, wait_until

NODES = ["austin-0", "austin-1", "austin-2"]


def check_replication(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    (cluster.get_mount("austin") / "before").write_text("before")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin,munich", "bengaluru")
    time.sleep(35)
    for command in "node kill", "node start":
        for node in NODES:
            cluster.run_dev(command, node)
    (cluster.get_mount("austin") / "after").write_text("after")
    has_arrived = wait_until((cluster.get_mount("munich") / "after").exists, 30)
    cluster.run_dev("heal")
    cluster.sync_sites()
    content = (cluster.get_mount("bengaluru") / "after").read_text()
    return Result(has_arrived and content == "after", f"{has_arrived=} at munich after at most 30 s; {content=}")


run_case(check_replication)
