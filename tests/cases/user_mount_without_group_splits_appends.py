#!/usr/bin/env python3
"""A user has started a mount before joining a group. A later process of that user, which has the group, appends records of
3 MiB to a log of mode 0660 of that group, while another mount appends short lines. Control: the log has mode 0666.
Right outcome: each record is contiguous."""

import os
import re
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case
from user_mounts import become_user, start_user_mount

GROUP_ID = 4400
RECORD = b"<" + b"r" * 3 * MIB + b">"
RECORD_COUNT = 6


def append_records(path: Path) -> None:
    become_user([GROUP_ID])
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for _ in range(RECORD_COUNT):
        assert os.write(descriptor, RECORD) == len(RECORD)
    os.close(descriptor)


def check_log(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --wan none")
    path = cluster.get_mount("austin") / "log"
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.fchown(descriptor, 0, GROUP_ID)
    os.fchmod(descriptor, 0o666 if IS_CONTROL else 0o660)
    mount_point, _ = start_user_mount(cluster)
    writer = PROCESS_CONTEXT.Process(target=append_records, args=(mount_point / "log",))
    writer.start()
    while writer.is_alive():
        os.write(descriptor, b"-\n")
        writer.join(0.01)
    os.close(descriptor)
    whole_count = len(re.findall(b"<r+>", path.read_bytes()))
    return Result(whole_count == RECORD_COUNT, f"{whole_count} of {RECORD_COUNT} records are whole; writer exit code {writer.exitcode}")


run_case(check_log, needs_root=True)
