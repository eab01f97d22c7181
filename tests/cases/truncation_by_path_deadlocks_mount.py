#!/usr/bin/env python3
"""One process calls truncate(2) on the path of d/f, which is not always open. Another opens d/f, stores to a mapping of its first page, writes
a line to its own log, and closes d/f. Both repeat that. There is no fault. Control: a third descriptor keeps d/f open throughout.
Right outcome: no call hangs."""

import mmap
import os
import random
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 30
HANG_TIMEOUT_SECONDS = 30


def truncate_file(path: Path, _log: int) -> None:
    os.truncate(path, random.randrange(20_000, 90_000))


def store_to_file(path: Path, log: int) -> None:
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 4096) as mapping:
        mapping[:8] = os.urandom(8)
        os.pwrite(log, b"line\n", 0)
        time.sleep(random.random() * 0.01)


def check_progress(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    (mount / "d").mkdir()
    (mount / "d/f").write_bytes(bytes(65536))
    if IS_CONTROL:
        os.open(mount / "d/f", os.O_RDONLY)
    counts, deadline = PROCESS_CONTEXT.RawArray("l", 2), time.monotonic() + DURATION_SECONDS

    def repeat_call(index: int, call) -> None:
        log = os.open(mount / f"d/log{index}", os.O_WRONLY | os.O_CREAT)
        while time.monotonic() < deadline:
            call(mount / "d/f", log)
            counts[index] += 1
            time.sleep(random.random() * 0.02)

    processes = [PROCESS_CONTEXT.Process(target=repeat_call, args=item) for item in enumerate((truncate_file, store_to_file))]
    for process in processes:
        process.start()
    last_counts, last_time = None, 0.0
    while any(process.is_alive() for process in processes):
        time.sleep(0.5)
        if list(counts) != last_counts:
            last_counts, last_time = list(counts), time.monotonic()
        elif time.monotonic() > last_time + HANG_TIMEOUT_SECONDS:
            other = PROCESS_CONTEXT.Process(target=(mount / "unrelated").mkdir)
            other.start()
            other.join(15)
            is_mount_blocked = other.is_alive()
            for process in processes:
                process.kill()
            time.sleep(5)
            survivors = [process.is_alive() for process in processes]
            return Result(False, f"deadlock after {last_counts} rounds; an unrelated mkdir hangs: {is_mount_blocked}; alive after SIGKILL: {survivors}")
    return Result(all(process.exitcode == 0 for process in processes), f"{list(counts)} rounds")


run_case(check_progress)
