#!/usr/bin/env python3
"""On each of two mounts of one site, a process appends records of 1,201 bytes to one log, each by one writev of 301
buffers on an O_WRONLY | O_APPEND descriptor. Another process of each mount has the log open, and changes directories.
Control: the records have 101 buffers. Right outcome: every record is contiguous."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FIELD_COUNT = 100 if IS_CONTROL else 300
RECORD_BYTES = 1200
RECORD_COUNT = 1000
FILL_BYTES = [b"a", b"b"]


def append_records(path: Path, fill_byte: bytes) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    buffers = [fill_byte * (RECORD_BYTES // FIELD_COUNT)] * FIELD_COUNT + [b"\n"]
    for _ in range(RECORD_COUNT):
        assert os.writev(descriptor, buffers) == RECORD_BYTES + 1
        time.sleep(0.001)
    os.close(descriptor)


def change_directories(mount: Path) -> None:
    with (mount / "log").open():
        while True:
            (mount / mount.name).mkdir()
            (mount / mount.name).rmdir()


def check_records(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mounts = [cluster.get_mount("austin", index) for index in range(2)]
    (mounts[0] / "log").touch()
    writers = []
    for mount, fill_byte in zip(mounts, FILL_BYTES):
        PROCESS_CONTEXT.Process(target=change_directories, args=(mount,)).start()
        writers.append(PROCESS_CONTEXT.Process(target=append_records, args=(mount / "log", fill_byte)))
        writers[-1].start()
    for writer in writers:
        writer.join()
    lines = (mounts[0] / "log").read_bytes().splitlines()
    intact_count = sum(lines.count(fill_byte * RECORD_BYTES) for fill_byte in FILL_BYTES)
    return Result(intact_count == 2 * RECORD_COUNT, f"{intact_count} of {2 * RECORD_COUNT} records are contiguous")


run_case(check_records)
