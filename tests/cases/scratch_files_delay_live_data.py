#!/usr/bin/env python3
"""A job at austin writes a temporary file of 2 MiB with a new name every 0.3 s, and deletes the previous one. The link has 10 Mbit/s.
After 15 s a user saves `result`, of 2 MiB. At most 6 MiB of files exist at any time, which is 5 s of the link.
Control: the job saves each file by a rename over the previous one.
Right outcome: munich holds `result` within 30 s, and the reported lag is gone within 60 s of the end of the job."""

import itertools
import os
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, run_command, wait_until


def write_temporary_files(directory: Path) -> None:
    for index in itertools.count():
        path = directory / f"tmp{index}"
        path.write_bytes(os.urandom(2 * MIB))
        time.sleep(0.3)
        if IS_CONTROL:
            path.rename(directory / "tmp")
        elif index > 0:
            (directory / f"tmp{index - 1}").unlink()


def check_lag(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    job = PROCESS_CONTEXT.Process(target=write_temporary_files, args=(austin,))
    job.start()
    time.sleep(15)
    (austin / "result").write_bytes(os.urandom(2 * MIB))
    save_time, incomplete_seconds, lags = time.monotonic(), 0.0, []
    while time.monotonic() < save_time + 60:
        time.sleep(5)
        lags.append(round(cluster.get_status()["sites"][0]["potential_loss"]["seconds"]))
        if "result" in run_command(BINARY, "incomplete", "list", munich).stdout:
            incomplete_seconds = time.monotonic() - save_time
    job.terminate()
    is_drained = wait_until(lambda: cluster.get_status()["sites"][0]["potential_loss"]["seconds"] == 0, 60)
    return Result(incomplete_seconds < 30 and is_drained, f"{incomplete_seconds=:.0f}; {is_drained=}; {lags=}")


run_case(check_lag)
