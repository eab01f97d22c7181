#!/usr/bin/env python3
"""A mount has a reader of a log, and a thread that keeps appending to it, and so is often queued for the delegation. Another
mount appends and saves. Right outcome: `sendfile` on the first mount then finds those bytes, without an `fstat`."""

import os
import threading
from pathlib import Path

from common import Cluster, Result, run_case

ROUND_COUNT = 200


def check_sendfile(work_directory: Path) -> Result:
    cluster, is_finished = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), threading.Event()
    path, other_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    other_path.write_bytes(b"a")
    reader, sink = os.open(path, os.O_RDONLY), os.open(os.devnull, os.O_WRONLY)
    writer, other_writer = (os.open(each, os.O_WRONLY | os.O_APPEND) for each in [path, other_path])
    os.read(reader, 1)

    def append_bytes():
        while not is_finished.wait(0.001):
            os.write(writer, b"b")

    thread, miss_count = threading.Thread(target=append_bytes), 0
    thread.start()
    for _ in range(ROUND_COUNT):
        os.write(other_writer, b"c" * 100)
        size = os.fstat(other_writer).st_size
        os.fsync(other_writer)
        miss_count += os.sendfile(sink, reader, size - 1, 1) != 1
    is_finished.set()
    thread.join()
    return Result(miss_count == 0, f"sendfile missed {miss_count} of {ROUND_COUNT} saved appends")


run_case(check_sendfile)
