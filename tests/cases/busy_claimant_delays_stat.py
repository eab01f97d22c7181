#!/usr/bin/env python3
"""On one mount, a process keeps a file open with O_RDWR, and has closed a duplicate of that descriptor, as starting any
child does. Another process opens and closes the file with O_RDWR every millisecond. Nothing is mapped or written.
Control: no duplicate is closed. Right outcome: another mount reads the file within 1 s."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case


def reopen_file(path: Path) -> None:
    while True:
        os.close(os.open(path, os.O_RDWR))
        time.sleep(0.001)


def check_latency(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = [cluster.get_mount("austin", index) / "database" for index in range(2)]
    path.write_text("content")
    PROCESS_CONTEXT.Process(target=reopen_file, args=(path,)).start()
    descriptor = os.open(path, os.O_RDWR)
    if not IS_CONTROL:
        os.close(os.dup(descriptor))
    time.sleep(0.5)
    start_time = time.monotonic()
    other_path.read_text()
    latency = time.monotonic() - start_time
    return Result(latency < 1, f"reading 7 bytes at the other mount took {latency:.2f} s")


run_case(check_latency)
