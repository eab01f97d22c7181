#!/usr/bin/env python3
"""Under load, the metadata disks of a site fall below their reserve of 37 MiB one at a time, with 6 s in between. Control: 80 MiB stay free.
Right outcome: no call fails while the full node hands over its leaderships."""

import json
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, run_command

DURATION_SECONDS = 100


def check_calls(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 24")
    limit_disks(cluster, "austin")
    directories = sorted((cluster.directory / "data").iterdir())
    for directory in directories:
        run_command("mount", "-o", "remount,size=600M", directory)
    options = f"--rate 3000 --duration {DURATION_SECONDS} --directories 500 --shared-entries 500 --json".split()
    bench = subprocess.Popen([BINARY, "bench", "metadata", "--cluster", cluster.directory, *options], stdout=subprocess.PIPE)
    deadline, round_count = time.monotonic() + DURATION_SECONDS - 8, 0
    while time.monotonic() < deadline:
        time.sleep(6)
        directory = directories[round_count % 3]
        usage = os.statvfs(directory)
        ballast_bytes = usage.f_bavail * usage.f_frsize - (80 if IS_CONTROL else 30) * MIB
        run_command("fallocate", "-l", ballast_bytes, directory / "ballast")
        time.sleep(2)
        (directory / "ballast").unlink()
        round_count += 1
    report = json.loads(bench.communicate()[0])
    seconds = [entry["second"] for entry in report["timeline"] if entry["failed"]]
    summary = f"{round_count} rounds; {report['calls']}; failures in the seconds {seconds}; {report['problems'][:1]}"
    return Result(report["verified"], summary)


run_case(check_calls, commands=("fallocate",), needs_root=True)
