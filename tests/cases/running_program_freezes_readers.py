#!/usr/bin/env python3
"""A process has a program's file open for reading, and starts the program. Another mount overwrites the file.
Control: the program is not started. Right outcome: the write is refused, or the descriptor reads the new bytes. While the program
runs, each read may instead fail with ESTALE."""

import contextlib
import errno
import os
import shutil
import subprocess
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until


def read_prefix(descriptor: int) -> bytes | None:
    try:
        return os.pread(descriptor, 3, 0)
    except OSError as error:
        if error.errno != errno.ESTALE:
            raise
        return None


def check_read(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "sleep" for index in range(2))
    shutil.copy("/bin/sleep", path)
    descriptor = os.open(path, os.O_RDONLY)
    program = subprocess.Popen(["/bin/sleep" if IS_CONTROL else path, "60"])
    read_prefix(descriptor)
    with contextlib.suppress(OSError):
        other_path.write_bytes(b"new")
    expected = other_path.read_bytes()[:3]
    os.fstat(descriptor)
    contents = {read_prefix(descriptor) for _ in range(3)}
    program.kill()
    program.wait()
    has_recovered = wait_until(lambda: read_prefix(descriptor) == expected, 20)
    is_current = contents <= ({expected} if IS_CONTROL else {expected, None})
    return Result(is_current and has_recovered, f"the descriptor reads {contents}, {has_recovered=}")


run_case(check_read)
