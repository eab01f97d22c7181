#!/usr/bin/env python3
"""austin saves `out/checkpoint`, and `sync` succeeds. A job runs `rm -r out; mkdir out`, writes a fragment of the file, and is aborted and
restarted every 10 s. After 90 s austin is destroyed and retired. Control: the job deletes only the file.
Right outcome: munich has the checkpoint, which is the first and the largest discarded version."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case
from unfinished_rewrite import FRAGMENT_BYTES, JOB_SECONDS, check_versions_after_loss, save_checkpoint


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, old_content = save_checkpoint(cluster)
    for _ in range(JOB_SECONDS // 10):
        path.unlink()
        if not IS_CONTROL:
            path.parent.rmdir()
            path.parent.mkdir()
        path.write_bytes(os.urandom(FRAGMENT_BYTES))
        time.sleep(10)
    return check_versions_after_loss(cluster, old_content)


run_case(check_versions)
