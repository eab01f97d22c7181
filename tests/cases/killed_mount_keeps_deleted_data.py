#!/usr/bin/env python3
"""A job at austin deletes a file of 16 MiB that both sites hold, and opens its log. Its mount is then killed, as by a crash of the host.
Control: the job closes the log first.
Right outcome: munich frees the data within 160 s, because no file is open any more."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path = cluster.get_mount("austin") / "file"
    path.write_bytes(os.urandom(16 * MIB))
    cluster.sync_sites()
    path.unlink()
    log_file = path.with_name("log").open("wb", buffering=0)
    log_file.write(b"started\n")
    os.fsync(log_file.fileno())
    if IS_CONTROL:
        log_file.close()
    time.sleep(2)
    cluster.signal_mounts(signal.SIGKILL)
    start_time = time.monotonic()
    while True:
        time.sleep(5)
        stored_bytes = {site["name"]: site["nodes"][0]["data"]["stored_bytes"] for site in cluster.get_status()["sites"]}
        is_freed, elapsed_seconds = not any(stored_bytes.values()), time.monotonic() - start_time
        if is_freed or elapsed_seconds > 160:
            return Result(is_freed, f"{stored_bytes=} after {elapsed_seconds:.0f} s")


run_case(check_collection)
