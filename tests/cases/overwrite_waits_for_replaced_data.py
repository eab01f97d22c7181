#!/usr/bin/env python3
"""A process at munich has f open with O_WRONLY. Its data has not arrived, and munich is cut off. A second mount of munich replaces the whole
content, as by `echo new > f`. Then the process writes at offset 0. Control: it calls fstat first.
Right outcome: fsync, and a read on the same mount, succeed within 2 s, because the file has no missing data any more."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_write(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5 --wan-rtt-ms 20")
    austin, first, second = [cluster.get_mount(*mount) for mount in [("austin", 0), ("munich", 0), ("munich", 1)]]
    (austin / "f").write_bytes(os.urandom(40 * MIB))
    (austin / "marker").touch()
    assert wait_until((first / "marker").exists, 60)
    cluster.run_dev("partition", "munich")
    descriptor = os.open(first / "f", os.O_WRONLY)
    (second / "f").write_bytes(b"new\n")
    if IS_CONTROL:
        os.fstat(descriptor)
    start, errors = time.monotonic(), {}
    os.write(descriptor, b"N")
    for name, call in ("fsync", lambda: os.fsync(descriptor)), ("read", (first / "f").read_bytes), ("close", lambda: os.close(descriptor)):
        try:
            call()
        except OSError as error:
            errors[name] = error.strerror
    duration = time.monotonic() - start
    return Result(duration < 2 and not errors, f"{duration:.1f} s, {errors=}, content={(second / 'f').read_bytes()!r}")


run_case(check_write)
