#!/usr/bin/env python3
"""A logger at munich has d/f open with O_WRONLY | O_APPEND. Its data has not arrived, and munich is cut off. A second mount of munich
replaces the whole content, as by `echo new > f`. Then the logger appends. Control: the logger calls fstat first.
Right outcome: the append succeeds within 2 s, because the file has no missing data any more."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_append(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, first, second = [cluster.get_mount(*mount) for mount in [("austin", 0), ("munich", 0), ("munich", 1)]]
    (austin / "f").write_bytes(os.urandom(40 * MIB))
    (austin / "marker").touch()
    assert wait_until((first / "marker").exists, 60)
    cluster.run_dev("partition", "munich")
    descriptor = os.open(first / "f", os.O_WRONLY | os.O_APPEND)
    (second / "f").write_bytes(b"new\n")
    if IS_CONTROL:
        os.fstat(descriptor)
    start, error = time.monotonic(), None
    try:
        os.write(descriptor, b"line\n")
        os.fsync(descriptor)
    except OSError as caught:
        error = caught
    duration = time.monotonic() - start
    return Result(duration < 2 and not error, f"{duration:.1f} s, {error=}, content={(second / 'f').read_bytes()[:20]!r}")


run_case(check_append)
