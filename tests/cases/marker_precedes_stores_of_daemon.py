#!/usr/bin/env python3
"""A program opens a result file, and starts a daemon by two forks. That maps the inherited descriptor, stores its result and
creates the marker `done`. A reader on another mount sees the marker, and reads the file. Control: the daemon's parent stays alive.
Right outcome: the reader gets the result."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FILE_BYTES = 8192
RESULT = b"result of the worker"


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = [cluster.get_mount("austin", index) for index in range(2)]
    (first / "results").write_bytes(b"." * FILE_BYTES)
    descriptor = os.open(first / "results", os.O_RDWR)
    has_stored = PROCESS_CONTEXT.Event()

    def store_result() -> None:
        if os.fork() != 0:
            time.sleep(200 if IS_CONTROL else 0)
            return
        time.sleep(2)
        mapping = mmap.mmap(descriptor, FILE_BYTES)
        mapping[: len(RESULT)] = RESULT
        (first / "done").touch()
        has_stored.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=store_result).start()
    assert has_stored.wait(20)
    assert (second / "done").exists()
    content = (second / "results").read_bytes()[: len(RESULT)]
    return Result(content == RESULT, f"beside the marker, the other mount reads {content!r}")


run_case(check_order)
