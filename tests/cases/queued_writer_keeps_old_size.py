#!/usr/bin/env python3
"""Four mounts append to one log, so each is usually queued for it. The first also has the log open for reading, and has not
read it. That handle is opened before the appends, or during them. Right outcome: its `sendfile` gives all saved bytes."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import Cluster, Result, run_case

MOUNT_COUNT = 4
ROUND_COUNT = 40


def append_until(descriptor: int, is_finished: threading.Event) -> None:
    while not is_finished.is_set():
        os.write(descriptor, b"x")


def run_round(paths: list[Path], is_opened_first: bool) -> str | None:
    paths[0].touch()
    writers = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in paths]
    reader = os.open(paths[0], os.O_RDONLY) if is_opened_first else None
    is_finished = threading.Event()
    with ThreadPoolExecutor(MOUNT_COUNT) as executor, open(os.devnull, "wb") as sink:
        appends = [executor.submit(append_until, each, is_finished) for each in writers[:-1]]
        try:
            os.write(writers[-1], b"y")
            reader = os.open(paths[0], os.O_RDONLY) if reader is None else reader
            for _ in range(3):
                os.write(writers[-1], b"y")
                saved_size = os.lseek(writers[-1], 0, os.SEEK_CUR)
                os.fsync(writers[-1])
            saved_size = max(saved_size, paths[-1].stat().st_size - 1)
            sent_size = os.sendfile(sink.fileno(), reader, 0, 1 << 30)
        finally:
            is_finished.set()
    for append in appends:
        append.result()
    for descriptor in [*writers, reader]:
        os.close(descriptor)
    return f"{is_opened_first=}: {sent_size=} of {saved_size=}" if sent_size < saved_size else None


def check_sizes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 1 --shards 2 --mounts {MOUNT_COUNT}")
    mounts = [cluster.get_mount("austin", index) for index in range(MOUNT_COUNT)]
    results = [run_round([mount / str(index) for mount in mounts], index % 2 == 0) for index in range(ROUND_COUNT)]
    errors = [each for each in results if each]
    return Result(not errors, f"{len(errors)} errors in {ROUND_COUNT} rounds: {errors[:4]}")


run_case(check_sizes)
