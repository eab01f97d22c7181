#!/usr/bin/env python3
"""In a partition, austin unlinks an open file that has never had content, and munich renames it. The writer at austin then saves
and closes it. Control: it has saved before the unlink too. Right outcome: the renamed file has the save."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    descriptor = os.open(austin / "old", os.O_WRONLY | os.O_CREAT | os.O_SYNC)
    if IS_CONTROL:
        os.write(descriptor, b"-")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "old").unlink()
    (munich / "old").rename(munich / "new")
    # A new leader does not yet know which clients have handles.
    time.sleep(7)
    os.pwrite(descriptor, b"saved", 0)
    os.close(descriptor)
    cluster.run_dev("heal")
    cluster.sync_sites()
    content = (munich / "new").read_bytes()
    return Result(content == b"saved", f"{content=}")


run_case(check_file)
