#!/usr/bin/env python3
"""A job at austin appends records of 4 KiB, each with `fsync`, to a log that already has thousands of extents. A reader at munich reads the first
2 MiB of the log, which arrived long before. Control: the job has stopped.
Right outcome: the reader ends within 20 s."""

import os
import threading
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

RECORD_BYTES = 4096
EXTENT_COUNT = 6000
LIMIT_SECONDS = 20


def check_reader(work_directory: Path) -> Result:
    cluster, is_stopped = Cluster(work_directory, "--sites 2 --shards 2"), threading.Event()
    writer = os.open(cluster.get_mount("austin") / "job.log", os.O_WRONLY | os.O_CREAT)
    # The holes keep the extents apart, as one commit for each would.
    for index in range(EXTENT_COUNT):
        os.lseek(writer, 2 * index * RECORD_BYTES, os.SEEK_SET)
        os.write(writer, os.urandom(RECORD_BYTES))
    os.fsync(writer)
    cluster.sync_sites()

    def append_records() -> None:
        while not IS_CONTROL and not is_stopped.wait(0.002):
            os.write(writer, os.urandom(RECORD_BYTES))
            os.fsync(writer)

    threading.Thread(target=append_records).start()
    time.sleep(3)
    timer = threading.Timer(LIMIT_SECONDS, is_stopped.set)
    timer.start()
    reader, start_time = os.open(cluster.get_mount("munich") / "job.log", os.O_RDONLY), time.monotonic()
    for offset in range(0, 2 * MIB, 4 * RECORD_BYTES):
        os.pread(reader, 4 * RECORD_BYTES, offset)
        time.sleep(0.01)
    duration, is_late = time.monotonic() - start_time, is_stopped.is_set()
    timer.cancel()
    is_stopped.set()
    return Result(not is_late, f"the reader took {duration:.1f} s")


run_case(check_reader)
