#!/usr/bin/env python3
"""On one mount at austin, 300 threads each pread a block of a file whose data has not arrived. Munich is cut off.
Another process reads a small file that austin itself has written, and closes a descriptor that holds a flock.
Control: 16 threads. Right outcome: the local read takes less than 2 s, and the closed descriptor's lock is free."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, run_command, wait_until

READER_COUNT = 16 if IS_CONTROL else 300
FILE_BYTES = MIB
MAX_LATENCY_SECONDS = 2


def read_block(path: Path) -> None:
    os.pread(os.open(path, os.O_RDONLY), 4096, FILE_BYTES // 2)


def read_files(paths: list[Path]) -> None:
    with ThreadPoolExecutor(len(paths)) as pool:
        pool.map(read_block, paths)


def check_read(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    paths = [austin / f"input-{index}" for index in range(READER_COUNT)]
    (austin / "local").write_bytes(os.urandom(20_000))
    for path in paths:
        (munich / path.name).write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: paths[-1].exists() and paths[-1].stat().st_size == FILE_BYTES, 60)
    cluster.run_dev("partition", "munich")
    PROCESS_CONTEXT.Process(target=read_files, args=(paths,)).start()
    time.sleep(2)
    with (austin / "lock").open("w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
    is_unlocked = run_command("flock", "--timeout", 2, austin / "lock", "true", check=False).returncode == 0
    start_time = time.monotonic()
    (austin / "local").read_bytes()
    latency = time.monotonic() - start_time
    return Result(
        latency < MAX_LATENCY_SECONDS and is_unlocked,
        f"the local read took {latency:.2f} s beside {READER_COUNT} readers; is_unlocked={is_unlocked} 2 s after close",
    )


run_case(check_read, commands=["flock"])
