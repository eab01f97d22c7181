#!/usr/bin/env python3
"""Five sites queue a backlog of 10 million operations during a partition, which then heals under load.
Control: a backlog of 100,000.
Right outcome: the sites converge within 30 s, and no local call fails."""

import json
import subprocess
from pathlib import Path

import common
from common import BINARY, IS_CONTROL, Cluster, Result, run_case

common.CASE_TIMEOUT_SECONDS = 1800
BACKLOG = 100_000 if IS_CONTROL else 10_000_000
MAX_CONVERGENCE_SECONDS = 30


def check_convergence(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "")
    options = f"--backlog {BACKLOG} --shared-entries 100000 --json".split()
    report = json.loads(subprocess.check_output([BINARY, "bench", "catch-up", "--cluster", cluster.directory, *options]))
    seconds, failed_count = report["converge_seconds"], report["calls"]["refused"] + report["calls"]["unknown"]
    return Result(seconds <= MAX_CONVERGENCE_SECONDS and failed_count == 0, f"{seconds=:.0f}, {failed_count=}")


run_case(check_convergence)
