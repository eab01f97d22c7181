#!/usr/bin/env python3
"""A build at austin has its log open as an inherited descriptor, and munich overwrites that log. Four jobs then open
/dev/fd/N in parallel, as `echo >>/dev/stderr` does. Control: one job. Right outcome: every open succeeds."""

import collections
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

JOB_COUNT = 1 if IS_CONTROL else 4
OPEN_COUNT = 400


def reopen_descriptor(descriptor: int) -> str:
    try:
        os.close(os.open(f"/dev/fd/{descriptor}", os.O_WRONLY | os.O_APPEND))
    except OSError as error:
        return str(error.strerror)
    return "success"


def check_opens(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    descriptor = os.open(cluster.get_mount("austin") / "log", os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(descriptor, b"austin\n")
    os.fsync(descriptor)
    cluster.sync_sites()
    (cluster.get_mount("munich") / "log").write_bytes(b"munich\n")
    cluster.sync_sites()
    with ThreadPoolExecutor(JOB_COUNT) as pool:
        outcomes = collections.Counter(pool.map(reopen_descriptor, [descriptor] * OPEN_COUNT))
    return Result(outcomes["success"] == OPEN_COUNT, f"outcomes={dict(outcomes)}")


run_case(check_opens)
