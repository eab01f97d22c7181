#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich rewrites it. The same mount then opens it and appends without a lock.
The editor saves its old buffer under `flock`. Control: no append. Right outcome: the bytes of munich remain in one version."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"oooooo")
    editor = os.open(path, os.O_RDWR)
    os.read(editor, 6)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich")
    cluster.sync_sites()
    if not IS_CONTROL:
        run_command("sh", "-c", 'printf + >> "$0"', path)
    fcntl.flock(editor, fcntl.LOCK_EX)
    os.ftruncate(editor, 0)
    os.pwrite(editor, b"Eooooo", 0)
    os.close(editor)
    cluster.sync_sites()
    contents = [each.read_bytes() for each in munich.glob("f*")]
    return Result(b"Eooooo" in contents and any(b"munich" in each for each in contents), f"{contents=}")


run_case(check_versions)
