#!/usr/bin/env python3
"""austin saves `out`, and `sync` succeeds. A job runs `rm out; step1 > out; step2 >> out`. step1 writes once, after 45 s. step2 opens the file
at once, and computes for 100 s. austin is destroyed while step2 has the file open, and is retired. Control: `rm out; (step1; step2) > out`.
Right outcome: munich has the old version, in the tree, in `lost+found-austin` or in a snapshot."""

import os
import time
from pathlib import Path

import common
from common import IS_CONTROL, MIB, Cluster, Result, run_case
from site_loss import describe_files, find_content, retire_austin

common.CASE_TIMEOUT_SECONDS = 400


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, old_content = cluster.get_mount("austin") / "out", os.urandom(4 * MIB)
    path.write_bytes(old_content)
    cluster.sync_sites()
    path.unlink()
    file = path.open("wb", buffering=0)
    time.sleep(45)
    file.write(os.urandom(450_000))
    os.fsync(file.fileno())
    if not IS_CONTROL:
        file.close()
        file = path.open("ab", buffering=0)
    time.sleep(100)
    cluster.run_dev("partition", "austin")
    file.close()
    output = retire_austin(cluster)
    whole_paths = find_content(cluster, old_content)
    return Result(bool(whole_paths), f"{whole_paths=}; sizes={describe_files(cluster)}; site retire: {output}")


run_case(check_versions)
