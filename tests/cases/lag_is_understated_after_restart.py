#!/usr/bin/env python3
"""munich's wall clock is 10 minutes ahead. munich is cut off and saves a file, and 5 s later its clock is corrected.
All its nodes restart 35 s after the write, and `status` is read. Control: the clock is always right.
Right outcome: the lag and the potential loss of munich are at least the age of that write, or `null`."""

import os
import struct
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

CLOCK_OFFSET_SECONDS = 600
WRITE_AGE_SECONDS = 35
SOURCE = Path(__file__).resolve().with_name("clock-faults.c")


def set_clock_offset(work_directory: Path, site: str, seconds: int) -> None:
    with open(work_directory / f"{site}.clock", "r+b") as settings:
        settings.write(struct.pack("q", seconds))


def check_lag(work_directory: Path) -> Result:
    library = work_directory / "clock-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 2 --shards 2", environment)
    munich = cluster.get_mount("munich")
    set_clock_offset(work_directory, "munich", 0 if IS_CONTROL else CLOCK_OFFSET_SECONDS)
    (munich / "first").write_text("first")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (munich / "result").write_text("only at munich")
    time.sleep(5)
    set_clock_offset(work_directory, "munich", 0)
    time.sleep(WRITE_AGE_SECONDS - 5)
    for command in "node kill", "node start":
        for index in range(3):
            cluster.run_dev(command, f"munich-{index}")
    time.sleep(5)
    site = next(site for site in cluster.get_status()["sites"] if site["name"] == "munich")
    ages = [site["lag"][0]["data_seconds"], (site["potential_loss"] or {}).get("seconds")]
    return Result(
        all(age is None or age >= WRITE_AGE_SECONDS - 1 for age in ages),
        f"the write is {WRITE_AGE_SECONDS} s old; data_seconds={ages[0]}, potential_loss.seconds={ages[1]}",
    )


run_case(check_lag, commands=["gcc"])
