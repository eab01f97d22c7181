#!/usr/bin/env python3
"""All nodes of the site are killed for 25 s, while processes on two `hard` mounts stream, append, create, lock, read uncached
data, call `statfs` and fault in a mapping. Right outcome: no call fails, and each has taken effect once."""

import fcntl
import mmap
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from common import MIB, PROCESS_CONTEXT, Cluster, Result, run_case

OUTAGE_START_SECONDS, OUTAGE_SECONDS = 2, 25
STEP_COUNT, STEP_SECONDS = 100, 0.05
BLOCK = os.urandom(MIB)


def repeat_step(step: Callable[[int], object]) -> None:
    for index in range(STEP_COUNT):
        step(index)
        time.sleep(STEP_SECONDS)


def stream_file(mount: Path) -> None:
    with open(mount / "waveform", "wb", buffering=0) as file:
        repeat_step(lambda index: file.write(bytes([index]) + BLOCK[1:]))


def append_lines(mount: Path) -> None:
    with open(mount / "log", "ab", buffering=0) as file:
        repeat_step(lambda _: file.write(b"line\n"))


def create_directories(mount: Path) -> None:
    def create_directory(index: int) -> None:
        (mount / "new").mkdir()
        (mount / "new").rename(mount / f"directory-{index}")

    repeat_step(create_directory)


def increment_counter(mount: Path) -> None:
    def increment_once(_: int) -> None:
        with open(mount / "counter", "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            os.pwrite(file.fileno(), b"%08d" % (int(file.read()) + 1), 0)

    repeat_step(increment_once)


def read_input(mount: Path) -> None:
    with open(mount / "input", "rb", buffering=0) as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:

        def check_block(index: int) -> None:
            offset = (STEP_COUNT - 1 - index) * MIB
            if mapping[offset] != STEP_COUNT - 1 - index or os.pread(file.fileno(), 8, offset + 1) != BLOCK[1:9]:
                raise ValueError(f"wrong bytes at offset {offset}")

        repeat_step(check_block)


def query_capacity(mount: Path) -> None:
    repeat_step(lambda _: os.statvfs(mount))


def check_jobs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2 --mount-options hard")
    mounts, nodes = [cluster.get_mount("austin", index) for index in range(2)], list(cluster.get_node_pids())
    (mounts[0] / "input").write_bytes(b"".join(bytes([index]) + BLOCK[1:] for index in range(STEP_COUNT)))
    (mounts[0] / "counter").write_bytes(b"%08d" % 0)
    jobs = [(stream_file, mounts[0]), (create_directories, mounts[0]), (read_input, mounts[1]), (query_capacity, mounts[1])]
    jobs += [(job, mount) for job in (append_lines, increment_counter) for mount in mounts]
    with ProcessPoolExecutor(len(jobs), PROCESS_CONTEXT) as executor:
        futures = {f"{job.__name__} on {mount.name}": executor.submit(job, mount) for job, mount in jobs}
        time.sleep(OUTAGE_START_SECONDS)
        cluster.kill_nodes(nodes)
        time.sleep(OUTAGE_SECONDS)
        starts = [threading.Thread(target=cluster.run_dev, args=("node start", node)) for node in nodes]
        for start in starts:
            start.start()
        errors = {name: error for name, future in futures.items() if (error := future.exception())}
        for start in starts:
            start.join()
    outcomes = {
        "waveform": (mounts[1] / "waveform").read_bytes() == (mounts[0] / "input").read_bytes(),
        "log": (mounts[1] / "log").read_bytes() == b"line\n" * 2 * STEP_COUNT,
        "counter": int((mounts[1] / "counter").read_bytes()) == 2 * STEP_COUNT,
        "directories": len(list(mounts[1].glob("directory-*"))) == STEP_COUNT,
    }
    return Result(not errors and all(outcomes.values()), f"errors: {errors}; right results: {outcomes}")


run_case(check_jobs)
