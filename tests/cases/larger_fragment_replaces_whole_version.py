#!/usr/bin/env python3
"""austin saves a checkpoint of 2 MiB, and `sync` succeeds. A job rewrites it with `>`, and is aborted after 3 MiB and restarted every 10 s.
After 90 s austin is destroyed and retired. Control: it is aborted after 1 MiB.
Right outcome: munich has the checkpoint, which is the first discarded version."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case
from unfinished_rewrite import JOB_SECONDS, check_versions_after_loss, save_checkpoint


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, old_content = save_checkpoint(cluster)
    for _ in range(JOB_SECONDS // 10):
        path.write_bytes(os.urandom(MIB if IS_CONTROL else 3 * MIB))
        time.sleep(10)
    return check_versions_after_loss(cluster, old_content)


run_case(check_versions)
