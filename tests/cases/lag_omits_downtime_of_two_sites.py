#!/usr/bin/env python3
"""munich and bengaluru are cut off from austin, and munich saves a file. Both lose power for 40 s, and start with wall clocks that are 40 s behind.
Control: the clocks are right. Right outcome: the lag from munich to austin is at least the age of that write, or `null`."""

import os
import struct
import time
from pathlib import Path

import common
from common import IS_CONTROL, Cluster, Result, run_case, run_command

OUTAGE_SECONDS = 40
SITES = ("munich", "bengaluru")
NODES = [f"{site}-{index}" for site in SITES for index in range(3)]


def check_lag(work_directory: Path) -> Result:
    library = work_directory / "clock-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(common.__file__).with_name("clock-faults.c"), "-ldl")
    os.environ.update(FAULT_DIRECTORY=str(work_directory), LD_PRELOAD=str(library))
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    (cluster.get_mount("munich") / "first").write_text("first")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    (cluster.get_mount("munich") / "result").write_text("not at austin")
    save_time = time.monotonic()
    time.sleep(2)
    for node in NODES:
        cluster.run_dev("node kill", node)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    time.sleep(OUTAGE_SECONDS)
    for site in SITES:
        with open(work_directory / f"{site}.clock", "r+b") as settings:
            settings.write(struct.pack("q", 0 if IS_CONTROL else -OUTAGE_SECONDS))
    for node in NODES:
        cluster.run_dev("node start", node)
    time.sleep(6)
    age_seconds = time.monotonic() - save_time
    reported_age = next(lag["data_seconds"] for lag in cluster.get_status()["sites"][1]["lag"] if lag["to"] == "austin")
    return Result(reported_age is None or reported_age >= age_seconds - 1, f"{age_seconds=:.0f}; {reported_age=}")


run_case(check_lag, commands=["gcc"])
