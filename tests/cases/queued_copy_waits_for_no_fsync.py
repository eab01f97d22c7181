#!/usr/bin/env python3
"""One mount keeps extending a file and calls `fsync`. Another extends it by `copy_file_range`. No fault is injected.
Control: the second mount calls `pwrite`. Right outcome: for 5 s, no call fails or takes 4 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

RUN_SECONDS = 5
DATA = b"x" * 1000


def extend_and_sync(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, DATA)
        os.fsync(descriptor)


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2 --shards 2")
    mount = cluster.get_mount("austin", 0)
    (mount / "source").write_bytes(DATA)
    source, target = os.open(mount / "source", os.O_RDONLY), os.open(mount / "target", os.O_WRONLY | os.O_CREAT)
    writer = PROCESS_CONTEXT.Process(target=extend_and_sync, args=(cluster.get_mount("austin", 1) / "target",))
    writer.start()
    end_time, durations = time.monotonic() + RUN_SECONDS, []
    while (start_time := time.monotonic()) < end_time:
        offset = os.fstat(target).st_size
        try:
            if IS_CONTROL:
                os.pwrite(target, DATA, offset)
            else:
                os.copy_file_range(source, target, len(DATA), 0, offset)
        except OSError as error:
            return Result(False, f"call {len(durations)} failed after {time.monotonic() - start_time:.1f} s: {error}")
        durations.append(time.monotonic() - start_time)
    return Result(writer.is_alive() and max(durations) < 4, f"{len(durations)} calls, the slowest in {max(durations):.2f} s")


run_case(check_copies)
