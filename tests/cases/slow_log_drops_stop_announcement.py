#!/usr/bin/env python3
"""Each log write of austin-2 takes 600 ms, and a user keeps writing. The operator stops that node by SIGTERM to replace its
disk. Later austin-0 crashes and restarts, while austin-1 keeps running. Control: the log writes are not delayed.
Right outcome: a restart does not wait for a node that was stopped by SIGTERM (docs/limits.md), so writes resume."""

import itertools
import os
import struct
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

LOG_DELAY_MS = int(os.environ.get("LOG_DELAY_MS", "600"))
SOURCE = Path(__file__).resolve().with_name("node-faults.c")


def create_directories(parent: Path) -> None:
    for index in itertools.count():
        (parent / f"d{index}").mkdir()
        time.sleep(0.01)


def check_restart(work_directory: Path) -> Result:
    library = work_directory / "node-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 1 --shards 2", environment)
    mount = cluster.get_mount("austin")
    writer = PROCESS_CONTEXT.Process(target=create_directories, args=(mount,))
    writer.start()
    with open(work_directory / "austin-2.faults", "r+b") as settings:
        settings.write(struct.pack("2q", 0, 0 if IS_CONTROL else LOG_DELAY_MS))
    time.sleep(2)
    cluster.stop_node("austin-2")
    writer.kill()
    time.sleep(2)
    cluster.run_dev("node kill", "austin-0")
    cluster.run_dev("node start", "austin-0")
    time.sleep(3)
    write = run_command("mkdir", mount / "later", check=False)
    awaited_nodes = cluster.get_status()["sites"][0]["awaited_nodes"]
    return Result(
        write.returncode == 0 and not awaited_nodes,
        f"mkdir: status={write.returncode} {write.stdout.split(':')[-1]}; awaited_nodes={awaited_nodes}",
    )


run_case(check_restart, commands=["gcc"])
