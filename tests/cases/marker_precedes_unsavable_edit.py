#!/usr/bin/env python3
"""In a partition, a worker overwrites the header of a file whose data has not arrived, keeps it open, and tells its parent,
which creates a marker. A second mount sees the marker, and examines the file. Control: the data has arrived.
Right outcome: the marker is refused, or the mtime of the file shows the write."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

FILE_BYTES = 16 * MIB


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 10")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    path = first / "database"
    (cluster.get_mount("munich") / path.name).write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: path.exists() and path.stat().st_size == FILE_BYTES, 20)
    if IS_CONTROL:
        cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    old_mtime, has_written = path.stat().st_mtime_ns, PROCESS_CONTEXT.Event()

    def edit_file() -> None:
        os.pwrite(os.open(path, os.O_WRONLY), b"header", 0)
        has_written.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=edit_file).start()
    assert has_written.wait(20)
    try:
        (first / "done").mkdir()
    except OSError as error:
        return Result(True, f"the marker was refused: {error}")
    assert (second / "done").exists()
    has_edit = (second / path.name).stat().st_mtime_ns != old_mtime
    return Result(has_edit, f"beside the marker, has_edit={has_edit}")


run_case(check_order)
