#!/usr/bin/env python3
"""austin-0 crashes after 20 files are saved. One sector of its newest chunk record then gives EIO.
Control: that sector reads as zeros. Right outcome: the node starts, as it does with any other corrupt record."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

FILE_COUNT = 20
FILE_BYTES = 10_000
SECTOR_BYTES = 512


def check_start(work_directory: Path) -> Result:
    library = work_directory / "sector-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("sector-faults.c"), "-ldl")
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    contents = [os.urandom(FILE_BYTES) for _ in range(FILE_COUNT)]
    for index, content in enumerate(contents):
        (cluster.get_mount("austin") / str(index)).write_bytes(content)
    segment = max((cluster.directory / "data/austin-0/chunks").glob("*.segment"))
    assert wait_until(lambda: contents[-1] in segment.read_bytes(), 10)
    cluster.run_dev("node kill", "austin-0")
    offset, environment = segment.read_bytes().index(contents[-1]) + FILE_BYTES // 2, dict(os.environ)
    if IS_CONTROL:
        with open(segment, "r+b") as file:
            os.pwrite(file.fileno(), bytes(SECTOR_BYTES), offset - offset % SECTOR_BYTES)
    else:
        environment.update(LD_PRELOAD=str(library), FAULT_PATH=str(segment), FAULT_OFFSET=str(offset))
    start = run_command(BINARY, "dev", "node", "start", cluster.directory, "austin-0", env=environment, check=False)
    return Result(start.returncode == 0, f"`dev node start` exited with status {start.returncode}: {start.stdout[-300:]}")


run_case(check_start, commands=["gcc"])
