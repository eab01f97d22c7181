#!/usr/bin/env python3
"""munich's clock is 30 s ahead for 2 s, and is then corrected. munich is cut off, saves a file, and is lost.
Control: the clock is not changed.
Right outcome: munich's `potential_loss.seconds` is `null`, or at least the age of that file."""

import os
import struct
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

SOURCE = Path(__file__).resolve().with_name("clock-faults.c")


def set_clock_offset(work_directory: Path, seconds: int) -> None:
    with open(work_directory / "munich.clock", "r+b") as settings:
        settings.write(struct.pack("q", seconds))


def check_estimate(work_directory: Path) -> Result:
    library = work_directory / "clock-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 2 --shards 2", environment)
    set_clock_offset(work_directory, 0 if IS_CONTROL else 30)
    (cluster.get_mount("munich") / "first").write_text("first")
    time.sleep(2)
    set_clock_offset(work_directory, 0)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (cluster.get_mount("munich") / "lost").write_text("lost")
    saved_at = time.monotonic()
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    time.sleep(35)
    age, loss = round(time.monotonic() - saved_at), cluster.get_status()["sites"][1]["potential_loss"]
    return Result(loss is None or loss["seconds"] >= age - 1, f"the lost write has {age=} s; {loss=}")


run_case(check_estimate, commands=["gcc"])
