#!/usr/bin/env python3
"""A process at munich reads `d/f`, whose data has not arrived. austin replaces the content, munich merges that, and is then cut off.
The new data has not arrived either. A second process at munich calls `stat` on the file. Control: no reader.
Right outcome: that takes less than 2 s."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def read_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.read_bytes()


def check_stat(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "d").mkdir()
    (austin / "d/f").write_bytes(os.urandom(40 * MIB))
    (austin / "first").touch()
    assert wait_until((munich / "first").exists, 60)
    if not IS_CONTROL:
        PROCESS_CONTEXT.Process(target=read_file, args=(munich / "d/f",)).start()
    time.sleep(0.5)
    (austin / "d/f").write_bytes(os.urandom(30 * MIB))
    (austin / "second").touch()
    assert wait_until((munich / "second").exists, 60)
    cluster.run_dev("partition", "munich")
    start = time.monotonic()
    (munich / "d/f").stat()
    duration = time.monotonic() - start
    return Result(duration < 2, f"stat took {duration:.1f} s")


run_case(check_stat)
