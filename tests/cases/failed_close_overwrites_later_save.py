#!/usr/bin/env python3
"""In a partition, a process overwrites the start of a file whose data has not arrived, and its write or close fails. A second mount
then saves the whole file, and the partition heals. Control: the first process does not write.
Right outcome: the file keeps the second mount's content, whose save started after the failed close had returned."""

import contextlib
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, find_processes, run_case, wait_until

FILE_BYTES = 4 * MIB
SAVED_CONTENT = b"saved after the failure\n"


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 20")
    path, other_path = (cluster.get_mount("austin", index) / "results" for index in range(2))
    (mount_pid,) = find_processes(path.parent)
    (cluster.get_mount("munich") / path.name).write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: path.exists() and path.stat().st_size == FILE_BYTES, 20)
    cluster.run_dev("partition", "munich")
    descriptor = os.open(path, os.O_WRONLY)
    with contextlib.suppress(OSError):
        os.write(descriptor, b"" if IS_CONTROL else b"refused\n")
    with contextlib.suppress(OSError):
        os.close(descriptor)
    # This keeps a repetition of the commit from failing before the heal.
    os.kill(mount_pid, signal.SIGSTOP)
    other_path.write_bytes(SAVED_CONTENT)
    cluster.run_dev("heal")
    time.sleep(3)
    os.kill(mount_pid, signal.SIGCONT)
    has_changed = wait_until(lambda: other_path.read_bytes() != SAVED_CONTENT, 10)
    return Result(not has_changed, f"content={other_path.read_bytes()!r}")


run_case(check_content)
