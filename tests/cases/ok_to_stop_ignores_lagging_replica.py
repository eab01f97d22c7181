#!/usr/bin/env python3
"""Each log write of austin-2 takes 8 s, which is too short for `disk failing`, so `status` lists it as catching up. The operator stops
austin-0 if `node ok-to-stop` approves, and a user then makes calls. Control: no disk is slow.
Right outcome: the command refuses, or no call fails or takes over 5 s."""

import os
import struct
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

LOG_DELAY_MS = 8000
MAX_CALL_SECONDS = 5
SOURCE = Path(__file__).resolve().with_name("node-faults.c")


def check_approval(work_directory: Path) -> Result:
    library = work_directory / "node-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 1 --shards 1", environment)
    mount = cluster.get_mount("austin")
    cluster.run_admin("node ok-to-stop", "austin-0")
    with open(work_directory / "austin-2.faults", "r+b") as settings:
        settings.write(struct.pack("2q", 0, 0 if IS_CONTROL else LOG_DELAY_MS))
    expected_state = "up" if IS_CONTROL else "catching_up"

    def has_expected_state() -> bool:
        (mount / str(time.monotonic())).mkdir()
        return bool(cluster.get_status()["sites"][0]["nodes"][2]["state"] == expected_state)

    if not wait_until(has_expected_state, 30):
        raise RuntimeError(f"`status` does not list austin-2 as {expected_state}")
    approval = cluster.run_admin("node ok-to-stop", "austin-0", "--timeout", 10, check=False)
    if approval.returncode != 0:
        return Result(not IS_CONTROL, approval.stdout)
    cluster.stop_node("austin-0")
    start = time.monotonic()
    call = run_command("mkdir", mount / "new", check=False)
    seconds = time.monotonic() - start
    return Result(
        call.returncode == 0 and seconds <= MAX_CALL_SECONDS,
        f"austin-2 is {expected_state}; {approval.stdout} mkdir took {seconds:.1f} s with status {call.returncode} {call.stdout}",
    )


run_case(check_approval, commands=["gcc"])
