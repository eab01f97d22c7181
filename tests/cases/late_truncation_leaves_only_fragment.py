#!/usr/bin/env python3
"""austin saves a checkpoint, and `sync` succeeds. A job opens it with O_RDWR. After 40 s it truncates the file, writes a header, and computes
with the file open. After another 90 s austin is destroyed and retired. Control: the job opens the file just before the truncation.
Right outcome: munich has the checkpoint, in `lost+found-austin` or in a snapshot."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case
from unfinished_rewrite import FRAGMENT_BYTES, JOB_SECONDS, check_versions_after_loss, save_checkpoint


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, old_content = save_checkpoint(cluster)
    output_file = path.open("r+b", buffering=0)
    time.sleep(0 if IS_CONTROL else 40)
    output_file.truncate(0)
    output_file.write(os.urandom(FRAGMENT_BYTES))
    time.sleep(JOB_SECONDS)
    return check_versions_after_loss(cluster, old_content)


run_case(check_versions)
