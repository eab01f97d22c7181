#!/usr/bin/env python3
"""An editor at austin has read a file, and munich rewrites it. A viewer locks it, and a process at austin appends a line. The editor then
saves its old buffer, under `flock` or after a read of one byte. Control: no append.
Right outcome: some version has the bytes of munich, which the editor has never read."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    descriptors = {}
    for name in "lock", "read":
        (austin / name).write_bytes(b"#old\n")
        descriptors[name] = os.open(austin / name, os.O_RDWR), os.open(austin / name, os.O_RDONLY)
        os.read(descriptors[name][0], 100)
    cluster.sync_sites()
    for name in descriptors:
        (munich / name).write_bytes(b"#munich\n")
    cluster.sync_sites()
    for name, (editor, viewer) in descriptors.items():
        fcntl.flock(viewer, fcntl.LOCK_SH)
        fcntl.flock(viewer, fcntl.LOCK_UN)
        if not IS_CONTROL:
            with (austin / name).open("ab") as file:
                file.write(b"line\n")
        fcntl.flock(editor, fcntl.LOCK_EX) if name == "lock" else os.pread(editor, 1, 0)
        os.ftruncate(editor, 0)
        os.pwrite(editor, b"#old, edited\n", 0)
        os.close(editor)
    cluster.sync_sites()
    contents = {name: [path.read_bytes() for path in munich.glob(f"{name}*")] for name in descriptors}
    return Result(all(b"munich" in b"".join(versions) for versions in contents.values()), f"{contents=}")


run_case(check_versions)
