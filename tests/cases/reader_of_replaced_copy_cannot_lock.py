#!/usr/bin/env python3
"""A job's version of `log` is the conflict copy, which a reader on another mount has open. The job saves again, so that copy
loses its name. Control: the job does not save again.
Right outcome: `flock` and `flistxattr` work on the reader's descriptor, as on any unlinked file."""

import fcntl
import os
from collections.abc import Callable
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_reader_calls(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, other_austin, munich = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")
    (austin / "log").write_text("start\n")
    writer = os.open(austin / "log", os.O_WRONLY | os.O_APPEND)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    os.write(writer, b"first\n")
    os.fsync(writer)
    (munich / "log").write_text("munich\n")
    cluster.run_dev("heal")
    cluster.sync_sites()
    (copy,) = other_austin.glob("log.conflict-austin-*")
    reader = os.open(copy, os.O_RDONLY)
    if not IS_CONTROL:
        os.write(writer, b"last\n")
    os.close(writer)
    calls: dict[str, Callable[[], object]] = {
        "flock": lambda: fcntl.flock(reader, fcntl.LOCK_SH),
        "flistxattr": lambda: os.listxattr(reader),
    }
    errors = {}
    for name, call in calls.items():
        try:
            call()
        except OSError as error:
            errors[name] = error.strerror
    return Result(not errors, f"errors={errors}")


run_case(check_reader_calls)
