#!/usr/bin/env python3
"""On one node of munich, writes to the tables block. Its write buffer holds enough for the next checkpoint, but is not full.
austin then makes a small backlog during a partition, which heals. Control: no write blocks.
Right outcome: two healthy replicas of each shard remain, so the sites converge within 30 s."""

import os
import struct
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

WRITER_COUNT = 8
ATTRIBUTES_PER_WRITER = 180
VALUE_BYTES = 60_000
SYMLINKS_PER_WRITER = 5000
TARGET_BYTES = 200
BLOCKED_DELAY_MS = 10**9
SOURCE = Path(__file__).resolve().with_name("node-faults.c")


def fill_write_buffer(directory: Path) -> None:
    directory.mkdir()
    for index in range(ATTRIBUTES_PER_WRITER):
        (directory / f"file-{index}").touch()
        os.setxattr(directory / f"file-{index}", "user.value", os.urandom(VALUE_BYTES))


def create_symlinks(directory: Path) -> None:
    directory.mkdir()
    for index in range(SYMLINKS_PER_WRITER):
        (directory / f"link-{index}").symlink_to("x" * TARGET_BYTES)


def check_catch_up(work_directory: Path) -> Result:
    library = work_directory / "node-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 2 --shards 3 --wan none", environment)
    with open(work_directory / "munich-1.faults", "r+b") as settings:
        settings.write(struct.pack("3q", 0, 0, 0 if IS_CONTROL else BLOCKED_DELAY_MS))
    with PROCESS_CONTEXT.Pool(WRITER_COUNT) as pool:
        pool.map(fill_write_buffer, [cluster.get_mount("munich") / f"m{index}" for index in range(WRITER_COUNT)])
        cluster.sync_sites()
        cluster.run_dev("partition", "austin")
        pool.map(create_symlinks, [cluster.get_mount("austin") / f"a{index}" for index in range(WRITER_COUNT)])
    cluster.run_dev("heal")
    start = time.monotonic()
    is_synced = cluster.sync_sites(60, check=False)
    seconds, status = time.monotonic() - start, cluster.get_status()
    return Result(
        is_synced and seconds <= 30,
        f"{WRITER_COUNT * SYMLINKS_PER_WRITER} operations: is_synced={is_synced} after {seconds:.1f} s; "
        f"verdict={status['verdict']}; problems={[problem['description'] for problem in status['problems']]}",
    )


run_case(check_catch_up, commands=["gcc"])
