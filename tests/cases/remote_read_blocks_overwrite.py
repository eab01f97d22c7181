#!/usr/bin/env python3
"""munich is cut off, and a process there reads `f`, whose data has not arrived. Another process replaces the whole content, as by
`echo new > f`. Control: no reader. Right outcome: that takes less than 2 s, because it needs none of the old bytes."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def read_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.read_bytes()


def check_overwrite(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_bytes(os.urandom(40 * MIB))
    (austin / "marker").touch()
    assert wait_until((munich / "marker").exists, 60)
    cluster.run_dev("partition", "munich")
    if not IS_CONTROL:
        PROCESS_CONTEXT.Process(target=read_file, args=(munich / "f",)).start()
    time.sleep(1)
    start = time.monotonic()
    (munich / "f").write_bytes(b"new\n")
    duration = time.monotonic() - start
    return Result(duration < 2, f"the overwrite took {duration:.1f} s")


run_case(check_overwrite)
