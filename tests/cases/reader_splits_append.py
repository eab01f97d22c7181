#!/usr/bin/env python3
"""On each of two mounts, a process appends lines of 3,000 bytes to one log through an O_RDWR | O_APPEND descriptor, as
fopen("a+") does. On each mount, another process follows the log. No writer stalls. Control: nobody follows the log.
Right outcome: each line of the saved log is contiguous."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

LINES = [letter * 2999 + b"\n" for letter in (b"a", b"b")]
LINE_COUNT = 200
ROUND_COUNT = 20


def append_lines(path: Path, line: bytes) -> None:
    with open(path, "a+b", buffering=0) as log:
        for _ in range(LINE_COUNT):
            assert log.write(line) == len(line)
            time.sleep(0.002)


def follow_log(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.read(descriptor, 1 << 16)
        time.sleep(0.001)


def check_lines(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    for round_index in range(ROUND_COUNT):
        paths = [cluster.get_mount("austin", index) / f"log-{round_index}" for index in range(2)]
        paths[0].touch()
        readers = [PROCESS_CONTEXT.Process(target=follow_log, args=(path,)) for path in paths if not IS_CONTROL]
        writers = [PROCESS_CONTEXT.Process(target=append_lines, args=pair) for pair in zip(paths, LINES, strict=True)]
        for process in readers + writers:
            process.start()
        for writer in writers:
            writer.join()
            assert writer.exitcode == 0
        for reader in readers:
            reader.kill()
            reader.join()
        lines = paths[1].read_bytes().splitlines(keepends=True)
        if sorted(lines) != sorted(LINES * LINE_COUNT):
            counts = [(line.count(b"a"), line.count(b"b")) for line in lines if line not in LINES]
            return Result(False, f"round {round_index}: the counts of 'a' and 'b' in the broken lines are {counts[:6]}")
    return Result(True, f"all lines of {ROUND_COUNT} rounds are contiguous")


run_case(check_lines)
