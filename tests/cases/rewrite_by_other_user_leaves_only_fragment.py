#!/usr/bin/env python3
"""austin saves a checkpoint of one user, and `sync` succeeds. Another user's job deletes it, creates it again, writes a header, and computes
with the file open. After 90 s austin is destroyed and retired. Control: both files have one owner.
Right outcome: munich has the checkpoint, in `lost+found-austin` or in a snapshot."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case
from unfinished_rewrite import FRAGMENT_BYTES, JOB_SECONDS, check_versions_after_loss, save_checkpoint

OTHER_UID = 1001


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, old_content = save_checkpoint(cluster)
    if not IS_CONTROL:
        os.chown(path, OTHER_UID, OTHER_UID)
    path.unlink()
    output_file = path.open("wb", buffering=0)
    output_file.write(os.urandom(FRAGMENT_BYTES))
    time.sleep(JOB_SECONDS)
    return check_versions_after_loss(cluster, old_content)


run_case(check_versions, needs_root=True)
