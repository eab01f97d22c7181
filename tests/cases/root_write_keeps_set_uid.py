#!/usr/bin/env python3
"""A user and root have a file open for writing on one mount. Another mount makes it set-user-ID. The user writes, root
writes, and root calls fsync. Control: root does not write. Right outcome: the user's write clears the bit."""

import os
import stat
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

WRITER_UID = 1000


def check_mode(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "program" for index in range(2))
    path.write_bytes(b"original")
    path.chmod(0o777)
    barrier = PROCESS_CONTEXT.Barrier(2, timeout=30)

    def write_as_user() -> None:
        os.setuid(WRITER_UID)
        descriptor = os.open(path, os.O_WRONLY)
        barrier.wait()
        barrier.wait()
        os.write(descriptor, b"user")
        barrier.wait()
        time.sleep(60)

    PROCESS_CONTEXT.Process(target=write_as_user).start()
    root_descriptor = os.open(path, os.O_WRONLY)
    barrier.wait()
    other_path.chmod(0o4777)
    barrier.wait()
    barrier.wait()
    if not IS_CONTROL:
        os.pwrite(root_descriptor, b"root", 4)
    os.fsync(root_descriptor)
    mode = other_path.stat().st_mode
    return Result(not mode & stat.S_ISUID, f"mode={stat.S_IMODE(mode):o}, content={other_path.read_bytes()!r}")


run_case(check_mode, needs_root=True)
