#!/usr/bin/env python3
"""Two mounts append lines to one log, the first through an O_RDWR | O_APPEND descriptor, as fopen("a+") does. A process
of the first mount follows the log with fstat and read. Control: the first mount appends with O_WRONLY | O_APPEND.
Right outcome: the follower has read exactly the bytes of the saved log."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

LINE_BYTES = 64
LINE_COUNT = 500
ROUND_COUNT = 15


def append_lines(path: Path, mode: str, name: str) -> None:
    with open(path, mode, buffering=0) as log:
        for index in range(LINE_COUNT):
            log.write(f"{name} {index}".ljust(LINE_BYTES - 1).encode() + b"\n")
            if name == "second":
                os.fsync(log)
            time.sleep(0.0002)


def check_follower(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    for round_index in range(ROUND_COUNT):
        path, other_path = (cluster.get_mount("austin", index) / f"log-{round_index}" for index in range(2))
        path.touch()
        writers = [
            PROCESS_CONTEXT.Process(target=append_lines, args=(path, "ab" if IS_CONTROL else "a+b", "first")),
            PROCESS_CONTEXT.Process(target=append_lines, args=(other_path, "ab", "second")),
        ]
        for writer in writers:
            writer.start()
        followed = b""
        with open(path, "rb", buffering=0) as log:
            while any(writer.is_alive() for writer in writers):
                os.fstat(log.fileno())
                followed += log.read(1 << 16)
                time.sleep(0.001)
            followed += log.read()
        assert all(writer.exitcode == 0 for writer in writers)
        for actual, expected in zip(followed.splitlines(), other_path.read_bytes().splitlines(), strict=True):
            if actual != expected:
                return Result(False, f"round {round_index}: read {actual[:12]!r} where the log has {expected[:12]!r}")
    return Result(True, f"the follower read the saved log in {ROUND_COUNT} rounds")


run_case(check_follower)
