#!/usr/bin/env python3
"""A job at munich keeps a data file and a status file open. austin deletes the status file. The job then writes the data,
writes the status, and saves the status, which revives that file. A reader on another mount of munich polls the status
and then reads the data. Control: austin deletes nothing.
Right outcome: whoever sees the new status also sees the data that was written before it."""

import contextlib
import os
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

ROUND_COUNT = 10


def read_data_after_status(directory: Path, sender: Connection) -> None:
    deadline = time.monotonic() + 20
    sender.send(None)
    while time.monotonic() < deadline:
        with contextlib.suppress(FileNotFoundError):
            if (directory / "status").read_bytes() == b"done":
                sender.send((directory / "data").read_bytes())
                return
    sender.send(b"timeout")


def run_round(cluster: Cluster, name: str) -> bytes:
    """Returns the data that the reader has found after the new status."""
    directory, other_directory = cluster.get_mount("munich") / name, cluster.get_mount("munich", 1) / name
    directory.mkdir()
    for file_name in "data", "status":
        (directory / file_name).write_bytes(b"old")
    # The reader starts first, so that it inherits no descriptor.
    receiver, sender = PROCESS_CONTEXT.Pipe(duplex=False)
    reader = PROCESS_CONTEXT.Process(target=read_data_after_status, args=(other_directory, sender))
    reader.start()
    receiver.recv()
    with open(directory / "data", "wb", buffering=0, opener=open_for_overwrite) as data, \
            open(directory / "status", "wb", buffering=0, opener=open_for_overwrite) as status:
        cluster.sync_sites()
        if not IS_CONTROL:
            (cluster.get_mount("austin") / name / "status").unlink()
            assert wait_until(lambda: os.listdir(other_directory) == ["data"], 10)
        data.write(b"result")
        status.write(b"done")
        os.fsync(status)
        content = bytes(receiver.recv())
    reader.join()
    return content


def open_for_overwrite(path: str, flags: int) -> int:
    return os.open(path, flags & ~os.O_TRUNC)


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    contents = [run_round(cluster, f"job-{index}") for index in range(ROUND_COUNT)]
    return Result(set(contents) == {b"result"}, f"after the new status, the data file had {contents}")


run_case(check_order)
