#!/usr/bin/env python3
"""A daemon keeps a log open, to which another mount appends once. 50 s later, four unrelated files are deleted, and 10 s after that the daemon appends.
Control: the other mount does not append. Right outcome: munich frees the deleted files within 130 s."""

import os
import time
from pathlib import Path

import common
from common import IS_CONTROL, MIB, Cluster, Result, run_case

common.CASE_TIMEOUT_SECONDS = 300


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    mount = cluster.get_mount("austin")
    log = (mount / "log").open("ab", buffering=0)
    log.write(b"started\n")
    if not IS_CONTROL:
        with (cluster.get_mount("austin", 1) / "log").open("ab") as other_log:
            other_log.write(b"other\n")
    paths = [mount / f"data-{index}" for index in range(4)]
    for path in paths:
        path.write_bytes(os.urandom(8 * MIB))
    cluster.sync_sites()
    time.sleep(50)
    for path in paths:
        path.unlink()
    start_time = time.monotonic()
    time.sleep(10)
    log.write(b"running\n")
    while True:
        time.sleep(5)
        stored_bytes, elapsed_seconds = cluster.get_status()["sites"][1]["nodes"][0]["data"]["stored_bytes"], time.monotonic() - start_time
        if stored_bytes < 16 * MIB or elapsed_seconds > 130:
            return Result(stored_bytes < 16 * MIB, f"munich stores {stored_bytes // MIB} MiB after {elapsed_seconds:.0f} s")


run_case(check_collection)
