#!/usr/bin/env python3
"""The disk of austin-0 fails each `fdatasync` of file data, and users save 8 files. The operator follows the runbook, and asks
`node ok-to-stop austin-0` before replacing that disk. The other two nodes are healthy and hold all data.
Control: the disk does not fail.
Right outcome: `ok-to-stop` succeeds within 30 s, because the other nodes are up, have space and have caught up."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Result, run_case, start_cluster_with_disk_faults

FIRST_PROBE_SECONDS = 5


def check_ok_to_stop(work_directory: Path) -> Result:
    cluster = start_cluster_with_disk_faults(work_directory, "--sites 1 --shards 2")
    cluster.run_admin("node ok-to-stop", "austin-0")
    (work_directory / "fail_segments").write_text("0" if IS_CONTROL else "1")
    for index in range(8):
        (cluster.get_mount("austin") / f"file-{index}").write_bytes(os.urandom(MIB))
    time.sleep(FIRST_PROBE_SECONDS)
    assert IS_CONTROL or (work_directory / "injected").exists()
    command = cluster.run_admin("node ok-to-stop", "austin-0", "--timeout", 30, check=False)
    problems = [problem["description"] for problem in cluster.get_status()["problems"]]
    return Result(command.returncode == 0, f"ok-to-stop: {command.stdout[-200:]}; problems={problems}")


run_case(check_ok_to_stop, commands=["gcc"])
