#!/usr/bin/env python3
"""Every Raft log write takes 25 ms (disk-faults.c), as on a busy hard disk. One process on each of 20 mounts creates
files in a directory of 4,200 entries, which is split. Another mount runs `chmod` and `touch` on that directory.
Control: the directory starts with 100 entries, so it is not split.
Right outcome: all nodes are up, so each call succeeds within 2 s."""

import itertools
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Result, run_case, start_cluster_with_disk_faults

DELAY_MS = 25
WRITER_COUNT = 20
ENTRY_COUNT = 100 if IS_CONTROL else 4200
MAX_CALL_SECONDS = 2


def create_files(directory: Path, prefix: str) -> None:
    for index in itertools.count():
        os.mknod(directory / f"{prefix}-{index}")


def check_attribute_changes(work_directory: Path) -> Result:
    cluster = start_cluster_with_disk_faults(work_directory, f"--sites 1 --mounts {WRITER_COUNT + 1}")
    directory, *writer_directories = (cluster.get_mount("austin", index) / "build" for index in range(WRITER_COUNT + 1))
    directory.mkdir()
    for index in range(ENTRY_COUNT):
        os.mknod(directory / f"initial-{index}")
    time.sleep(1)
    (work_directory / "delay_ms").write_text(str(DELAY_MS))
    for index, writer_directory in enumerate(writer_directories):
        PROCESS_CONTEXT.Process(target=create_files, args=(writer_directory, str(index))).start()
    time.sleep(1)

    outcomes = []
    is_passed = True
    for name, call in [("chmod", lambda: directory.chmod(0o775)), ("touch", lambda: os.utime(directory))] * 2:
        start_time, outcome = time.monotonic(), "ok"
        try:
            call()
        except OSError as error:
            outcome = str(error.strerror)
        duration = time.monotonic() - start_time
        is_passed &= outcome == "ok" and duration < MAX_CALL_SECONDS
        outcomes.append(f"{name}: {outcome} after {duration:.1f} s")
    return Result(is_passed, "; ".join(outcomes))


run_case(check_attribute_changes, commands=["gcc"])
