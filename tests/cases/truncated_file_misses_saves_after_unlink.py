#!/usr/bin/env python3
"""A file has had its name and content for seconds. Munich, cut off, renames it. A writer at austin opens it with O_TRUNC, unlinks it, writes,
calls `fsync` and closes. Control: the unlink follows 0.3 s after an `fsync`. Right outcome: the kept file has the write."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "old").write_bytes(b"content")
    # A new leader does not yet know which clients have handles.
    time.sleep(7)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (munich / "old").rename(munich / "new")
    with open(austin / "old", "wb", buffering=0) as file:
        if IS_CONTROL:
            os.fsync(file.fileno())
            time.sleep(0.3)
        (austin / "old").unlink()
        file.write(b"saved")
        os.fsync(file.fileno())
    cluster.run_dev("heal")
    cluster.sync_sites()
    contents = {each.name: each.read_bytes() for each in munich.iterdir()}
    return Result(b"saved" in contents.values(), f"{contents=}")


run_case(check_file)
