#!/usr/bin/env python3
"""A process holds a file open for writing on one mount, whose process is then paused for 140 s. Meanwhile a second mount
of the same site deletes the file. The writer then writes and closes. Control: the mount is not paused.
Right outcome: the file stays deleted, as on a local disk, and no other name appears."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case


def check_deletion(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    writer_mount, remover_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (writer_mount / "private").mkdir(0o700)
    descriptor = os.open(writer_mount / "private" / "secret", os.O_WRONLY | os.O_CREAT, 0o644)
    os.write(descriptor, b"first")
    os.fsync(descriptor)
    (pid,) = [pid for pid, arguments in find_processes(cluster.directory).items() if str(writer_mount) in arguments]
    if not IS_CONTROL:
        os.kill(pid, signal.SIGSTOP)
    (remover_mount / "private" / "secret").unlink()
    time.sleep(140)
    os.kill(pid, signal.SIGCONT)
    os.write(descriptor, b" second")
    os.close(descriptor)
    names = {
        str(path.relative_to(remover_mount)): f"{path.stat().st_mode & 0o777:o}" for path in remover_mount.rglob("*")
    }
    return Result(list(names) == ["private"], f"names and modes: {names}")


run_case(check_deletion)
