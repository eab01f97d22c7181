#!/usr/bin/env python3
"""Two mounts of austin keep a file open. Munich removes it, and the first mount's save revives it. A process on the second mount
then opens it by name, and uses that descriptor beside its earlier one.

Control: munich does not remove the file. Right outcome: each descriptor reads the other's write, the later write wins, and the
process's own `fcntl` lock does not exclude it."""

import fcntl
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_descriptors(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, other_austin, munich = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")

    def open_around_revival(name: str) -> tuple[int, int]:
        (austin / name).write_text("..")
        cluster.sync_sites()
        reviver, earlier = os.open(austin / name, os.O_WRONLY | os.O_APPEND), os.open(other_austin / name, os.O_WRONLY)
        if not IS_CONTROL:
            (munich / name).unlink()
        cluster.sync_sites()
        # The first location check of `earlier` is over after 0.3 s, and the next is 3.9 s later.
        time.sleep(0.5)
        os.write(reviver, b"+")
        os.close(reviver)
        return earlier, os.open(other_austin / name, os.O_RDWR)

    earlier, later = open_around_revival("data")
    os.pwrite(later, b"x", 1)
    os.pwrite(earlier, b"1", 0)
    read_byte = os.pread(later, 1, 0)
    os.pwrite(later, b"2", 0)
    os.close(earlier)
    os.close(later)
    content = (austin / "data").read_bytes()

    earlier, later = open_around_revival("lock")
    fcntl.lockf(later, fcntl.LOCK_EX)
    try:
        fcntl.lockf(earlier, fcntl.LOCK_EX | fcntl.LOCK_NB)
        is_lock_granted = True
    except BlockingIOError:
        is_lock_granted = False
    summary = f"read_byte={read_byte!r} content={content!r} is_lock_granted={is_lock_granted}"
    return Result((read_byte, content, is_lock_granted) == (b"1", b"2x+", True), summary)


run_case(check_descriptors)
