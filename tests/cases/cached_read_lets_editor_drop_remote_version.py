#!/usr/bin/env python3
"""An editor at austin opens a file, `cat` reads it, and the editor reads it without a lock. munich then rewrites the file. The editor locks,
and writes without a further read. Control: there is no `cat`.
Right outcome: a version still has the bytes of munich, which nobody at austin has read (B27)."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

FILE_COUNT = 10


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    names, editors = [f"file{index}" for index in range(FILE_COUNT)], []
    for name in names:
        (austin / name).write_bytes(b"former")
    cluster.sync_sites()
    for name in names:
        editors.append(os.open(austin / name, os.O_RDWR))
        if not IS_CONTROL:
            run_command("cat", austin / name)
        assert os.read(editors[-1], 100) == b"former"
    for name in names:
        (munich / name).write_bytes(b"MUNICH")
    cluster.sync_sites()
    for editor in editors:
        fcntl.flock(editor, fcntl.LOCK_EX)
        os.pwrite(editor, b"AUSTIN", 0)
        os.close(editor)
    cluster.sync_sites()
    lost_count = sum(all(path.read_bytes() != b"MUNICH" for path in munich.glob(f"{name}*")) for name in names)
    return Result(lost_count == 0, f"{lost_count} of {FILE_COUNT} files lost the version of munich")


run_case(check_versions, commands=["cat"])
