#!/usr/bin/env python3
"""A log of 30 MiB is on its way to munich at 5 Mbit/s, and a reader there has fetched its start. Another process appends through
O_RDWR | O_APPEND, which waits for the data. The reader then reads the start again. Control: the appender has O_WRONLY.
Right outcome: the read does not wait for the link, because its bytes have arrived."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, run_command, wait_until


def append_line(path: Path) -> None:
    os.write(os.open(path, (os.O_WRONLY if IS_CONTROL else os.O_RDWR) | os.O_APPEND), b"line\n")


def check_read(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    (cluster.get_mount("austin") / "log").write_bytes(os.urandom(30 * MIB))
    path = cluster.get_mount("munich") / "log"
    assert wait_until(lambda: path.exists() and path.stat().st_size == 30 * MIB, 20)
    run_command("head", "-c", 100, path)
    time.sleep(3)
    PROCESS_CONTEXT.Process(target=append_line, args=(path,)).start()
    time.sleep(1)
    start_time = time.monotonic()
    run_command("head", "-c", 100, path, timeout=120)
    seconds = time.monotonic() - start_time
    return Result(seconds < 2, f"head took {seconds:.1f} s")


run_case(check_read)
