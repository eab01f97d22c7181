#!/usr/bin/env python3
"""A process has a program's file open for reading, and starts the program. Another mount overwrites the file.
Control: the program is not started. Right outcome: the write is refused, or the descriptor reads the new bytes."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_read(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "sleep" for index in range(2))
    shutil.copy("/bin/sleep", path)
    descriptor = os.open(path, os.O_RDONLY)
    if not IS_CONTROL:
        subprocess.Popen([path, "60"])
    with contextlib.suppress(OSError):
        other_path.write_bytes(b"new")
    content = os.pread(descriptor, 3, 0)
    return Result(content == other_path.read_bytes()[:3], f"the descriptor reads {content!r}")


run_case(check_read)
