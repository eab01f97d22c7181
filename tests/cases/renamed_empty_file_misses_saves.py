#!/usr/bin/env python3
"""A writer at austin creates a file under a temporary name, renames it at once, and keeps it open. Seconds later munich, cut off, renames it,
and austin unlinks it, writes and closes. Control: the first rename follows after 0.3 s. Right outcome: the kept file has the write."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    # A new leader does not yet know which clients have handles.
    time.sleep(7)
    with open(austin / "temporary", "wb") as file:
        time.sleep(0.3 if IS_CONTROL else 0)
        (austin / "temporary").rename(austin / "old")
        cluster.sync_sites()
        cluster.run_dev("partition", "munich")
        time.sleep(2)
        (munich / "old").rename(munich / "new")
        (austin / "old").unlink()
        file.write(b"saved")
    cluster.run_dev("heal")
    cluster.sync_sites()
    content = (munich / "new").read_bytes()
    return Result(content == b"saved", f"{content=}")


run_case(check_file)
