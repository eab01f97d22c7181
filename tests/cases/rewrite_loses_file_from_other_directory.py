#!/usr/bin/env python3
"""austin saves 8 files, each in a staging directory of its own, and renames them into `out`. `sync` succeeds. A job deletes each, writes a
fragment under its name, and is aborted and restarted every 10 s. After 90 s austin is destroyed and retired.
Control: the files are saved in `out`.
Right outcome: munich has all 8 files, each of which is the first and the largest discarded version of its name."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case
from unfinished_rewrite import FRAGMENT_BYTES, JOB_SECONDS, check_versions_after_loss


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 4")
    austin = cluster.get_mount("austin")
    old_contents = {austin / "out" / f"result-{index}": os.urandom(MIB + index) for index in range(8)}
    for path, content in old_contents.items():
        temporary_path = austin / ("out" if IS_CONTROL else f"staging-{path.name}") / "temporary"
        for directory in path.parent, temporary_path.parent:
            directory.mkdir(exist_ok=True)
        temporary_path.write_bytes(content)
        temporary_path.rename(path)
    cluster.sync_sites()
    for _ in range(JOB_SECONDS // 10):
        for path in old_contents:
            path.unlink()
            path.write_bytes(os.urandom(FRAGMENT_BYTES))
        time.sleep(10)
    return check_versions_after_loss(cluster, *old_contents.values())


run_case(check_versions)
