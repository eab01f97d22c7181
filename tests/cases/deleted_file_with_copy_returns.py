#!/usr/bin/env python3
"""A file has a conflict copy. A process at austin holds its visible version open for writing, and its mount is paused for 140 s. Meanwhile a
second mount of austin deletes the file. The writer then writes and closes. Control: the mount is not paused.
Right outcome: the file stays deleted, so only the copy remains."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case


def check_deletion(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    writer_mount, remover_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (writer_mount / "f").write_bytes(b"base")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (cluster.get_mount("munich") / "f").write_bytes(b"munich")
    (writer_mount / "f").write_bytes(b"austin")
    cluster.run_dev("heal")
    cluster.sync_sites()
    descriptor, (pid,) = os.open(writer_mount / "f", os.O_WRONLY | os.O_APPEND), find_processes(writer_mount)
    if not IS_CONTROL:
        os.kill(pid, signal.SIGSTOP)
    (remover_mount / "f").unlink()
    time.sleep(140)
    os.kill(pid, signal.SIGCONT)
    os.write(descriptor, b" again")
    os.close(descriptor)
    contents = {path.name: path.read_bytes() for path in remover_mount.iterdir()}
    return Result(list(contents.values()) == [b"munich"], f"{contents=}")


run_case(check_deletion)
