#!/usr/bin/env python3
"""A site of three nodes holds 60 files, and its disks are slow to read. The operator adds three nodes, so chunks move for minutes,
as they do at any large site. No disk is lost. Control: two nodes are added.
Right outcome: `status` reports no file whose replicas are all lost."""

import os
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

SOURCE = Path(__file__).resolve().with_name("slow-reads.c")


def check_status(work_directory: Path) -> Result:
    library = work_directory / "slow-reads.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 1 --shards 2", environment)
    for index in range(60):
        with open(cluster.get_mount("austin") / f"result-{index}", "wb", buffering=0) as file:
            for extent_index in range(30):
                os.pwrite(file.fileno(), os.urandom(70_000), 140_000 * extent_index)
    cluster.run_dev("down")
    run_command(BINARY, "dev", "up", cluster.directory, env=environment)
    (work_directory / "is_slow").touch()
    for _ in range(2 if IS_CONTROL else 3):
        cluster.run_dev("node add", "austin")
    statuses = []

    def has_damage() -> bool:
        time.sleep(1)
        statuses.append(cluster.get_status())
        return bool(statuses[-1]["sites"][0].get("damaged_file_count"))

    is_reported = wait_until(has_damage, 50)
    assert (work_directory / "injected").exists(), "no read was delayed"
    return Result(not is_reported, f"verdict={statuses[-1]['verdict']}; problems={statuses[-1]['problems']}")


run_case(check_status, commands=["gcc"])
