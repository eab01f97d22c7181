#!/usr/bin/env python3
"""munich's wall clock is one hour ahead for 2 s, and is then corrected. At austin, a mount is killed after it has opened a log with
O_TRUNC. 15 s later, a second mount appends one line. Control: the clock is not changed.
Right outcome: the append keeps the saved lines, because the truncation of a stopped client expires after 10 s."""

import os
import signal
import struct
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case, run_command

SOURCE = Path(__file__).resolve().with_name("clock-faults.c")


def start_cluster_with_excursion(work_directory: Path, options: str) -> Cluster:
    library = work_directory / "clock-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, options, environment)
    for offset_seconds in (0 if IS_CONTROL else 3600), 0:
        with open(work_directory / "munich.clock", "r+b") as settings:
            settings.write(struct.pack("q", offset_seconds))
        time.sleep(2)
    return cluster


def check_append(work_directory: Path) -> Result:
    cluster = start_cluster_with_excursion(work_directory, "--sites 2 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    path.write_bytes(b"saved line\n" * 100)
    os.open(path, os.O_WRONLY | os.O_TRUNC)
    (mount_pid,) = find_processes(path.parent)
    os.kill(mount_pid, signal.SIGKILL)
    time.sleep(15)

    content_before, start_time = other_path.read_bytes(), time.monotonic()
    run_command("sh", "-c", f"echo line >> {other_path}", timeout=100)
    content = other_path.read_bytes()
    return Result(
        content == content_before + b"line\n",
        f"the log had {len(content_before)} bytes, and {len(content)} after an append that took {time.monotonic() - start_time:.0f} s",
    )


run_case(check_append, commands=["gcc"])
