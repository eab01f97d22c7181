#!/usr/bin/env python3
"""One node of a site is paused while 1,200 MiB are saved, and then resumed. The operator runs `node ok-to-stop` for another node,
and then `status`. Control: the node is killed and started instead.
Right outcome: when `ok-to-stop` returns, the first node holds the data."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

FILE_MIB = 1200


def check_ok_to_stop(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    time.sleep(12)
    cluster.run_admin("node ok-to-stop", "austin-2")
    cluster.run_dev("node kill" if IS_CONTROL else "node pause", "austin-2")
    with open(cluster.get_mount("austin") / "layout", "wb") as file:
        file.writelines(os.urandom(MIB) for _ in range(FILE_MIB))
    cluster.run_dev("node start" if IS_CONTROL else "node resume", "austin-2")
    start_time = time.monotonic()
    cluster.run_admin("node ok-to-stop", "austin-1", timeout=120)
    seconds, status = time.monotonic() - start_time, cluster.get_status()
    reports = [node["data"] for node in status["sites"][0]["nodes"]]
    stored_mib = [report["stored_bytes"] // MIB for report in reports]
    return Result(
        stored_mib[2] >= FILE_MIB,
        f"ok-to-stop returned after {seconds:.1f} s; stored_mib={stored_mib}; verdict={status['verdict']}; "
        f"is_balanced={[report['is_balanced'] for report in reports]}; problems={status['problems']}",
    )


run_case(check_ok_to_stop)
