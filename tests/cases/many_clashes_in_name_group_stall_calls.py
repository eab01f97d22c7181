#!/usr/bin/env python3
"""During a partition, two sites each create the directory `build` and the same 250,000 files in it. All names have 200 bytes and
share their first 190. After convergence, austin removes one. Control: the names differ in their first bytes.
Right outcome: the call succeeds within 2 s."""

import os
import time
from pathlib import Path

import common
from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

common.CASE_TIMEOUT_SECONDS = 1500
SITES = ("austin", "munich")
MOUNT_COUNT = 4
FILE_COUNT = 250_000
MAX_LATENCY_SECONDS = 2


def format_name(index: int) -> str:
    return str(index).ljust(200, "x") if IS_CONTROL else str(index).rjust(200, "x")


def create_files(mount: Path, first_index: int) -> None:
    descriptor = os.open(mount / "build", os.O_RDONLY)
    for index in range(first_index, FILE_COUNT, MOUNT_COUNT):
        os.mknod(format_name(index), dir_fd=descriptor)


def check_removal(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 2 --shards 2 --mounts {MOUNT_COUNT} --wan none")
    cluster.run_dev("partition", "munich")
    for site in SITES:
        (cluster.get_mount(site) / "build").mkdir()
    with PROCESS_CONTEXT.Pool(len(SITES) * MOUNT_COUNT) as pool:
        pool.starmap(create_files, [(cluster.get_mount(site, index), index) for site in SITES for index in range(MOUNT_COUNT)])
    cluster.run_dev("heal")
    cluster.sync_sites(600)
    start = time.monotonic()
    removal = run_command("rm", cluster.get_mount("austin") / "build" / format_name(0), check=False)
    seconds = time.monotonic() - start
    return Result(removal.returncode == 0 and seconds <= MAX_LATENCY_SECONDS, f"`rm` gave {removal.returncode} in {seconds:.1f} s")


run_case(check_removal)
