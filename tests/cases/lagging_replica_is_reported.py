#!/usr/bin/env python3
"""Each log write of austin-2 takes 4 s, which is too short for `disk failing`, while directories are created.
Control: no disk is slow, and the node must then be listed as up.
Right outcome: a failure of another node would delay writes by over 2 s, so `status` lists austin-2 as catching up."""

import os
import struct
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

LOG_DELAY_MS = 4000
SOURCE = Path(__file__).resolve().with_name("node-faults.c")


def check_status(work_directory: Path) -> Result:
    library = work_directory / "node-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 1 --shards 1", environment)
    cluster.run_admin("node ok-to-stop", "austin-0")
    with open(work_directory / "austin-2.faults", "r+b") as settings:
        settings.write(struct.pack("2q", 0, 0 if IS_CONTROL else LOG_DELAY_MS))
    expected_state = "up" if IS_CONTROL else "catching_up"

    def has_expected_state() -> bool:
        (cluster.get_mount("austin") / str(time.monotonic())).mkdir()
        return bool(cluster.get_status()["sites"][0]["nodes"][2]["state"] == expected_state)

    is_reported = wait_until(has_expected_state, 30)
    return Result(is_reported, f"austin-2 is listed as {expected_state}: {is_reported}")


run_case(check_status, commands=["gcc"])
