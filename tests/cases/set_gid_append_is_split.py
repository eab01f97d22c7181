#!/usr/bin/env python3
"""A user appends records of 3,000 bytes from two mounts of one site through O_RDWR | O_APPEND, as fopen("a+") does. The
log has mode 2664, as after `chmod -R g+s`. Control: mode 0664. Right outcome: every record is contiguous."""

import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

USER_ID = 1000
RECORD_COUNT = 300
RECORDS = [b"a" * 2999 + b"\n", b"b" * 2999 + b"\n"]


def append_records(path: Path, record: bytes) -> None:
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    descriptor = os.open(path, os.O_RDWR | os.O_APPEND)
    for _ in range(RECORD_COUNT):
        assert os.write(descriptor, record) == len(record)
    os.close(descriptor)


def check_records(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    paths[0].touch()
    os.chown(paths[0], USER_ID, USER_ID)
    paths[0].chmod(0o664 if IS_CONTROL else 0o2664)
    writers = [PROCESS_CONTEXT.Process(target=append_records, args=arguments) for arguments in zip(paths, RECORDS)]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    intact_count = sum(line in RECORDS for line in paths[0].read_bytes().splitlines(keepends=True))
    return Result(intact_count == 2 * RECORD_COUNT, f"{intact_count} of {2 * RECORD_COUNT} records are contiguous")


run_case(check_records, needs_root=True)
