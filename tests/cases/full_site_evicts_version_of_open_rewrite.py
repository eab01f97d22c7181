#!/usr/bin/env python3
"""munich's disks have 160 MiB. austin saves a checkpoint of 30 MiB and a scratch file of 70 MiB, and `sync` succeeds. A job opens the checkpoint
with `>`, deletes the scratch file, and writes 58 MiB, which fills munich. With the file still open, austin is destroyed and retired.
Control: the disks are not limited.
Right outcome: munich keeps the checkpoint, in the tree, in `lost+found-austin` or in a snapshot, even if it has to stay full."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case
from unfinished_rewrite import check_versions_after_loss


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    if not IS_CONTROL:
        limit_disks(cluster, "munich")
    path, old_content = cluster.get_mount("austin") / "checkpoint", os.urandom(30 * MIB)
    path.write_bytes(old_content)
    path.with_name("scratch").write_bytes(os.urandom(70 * MIB))
    cluster.sync_sites()
    output_file = path.open("wb", buffering=0)
    output_file.write(os.urandom(MIB))
    os.fsync(output_file.fileno())
    path.with_name("scratch").unlink()
    for _ in range(19):
        output_file.write(os.urandom(3 * MIB))
        time.sleep(1)
    time.sleep(60)
    return check_versions_after_loss(cluster, old_content)


run_case(check_versions, needs_root=True)
