#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich rewrites it. The editor, which is the only handle at its site, locks the
file, extends it, calls `fsync`, and writes its old buffer. It never reads the version of munich. Control: no `fsync` after the extension.
Right outcome: the bytes of munich remain in one version, beside the editor's."""

import fcntl
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

EXTENSIONS = {
    "allocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 12),
    "truncate": lambda descriptor: os.ftruncate(descriptor, 12),
    "write": lambda descriptor: os.pwrite(descriptor, b"tail", 8),
}


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich, editors = cluster.get_mount("austin"), cluster.get_mount("munich"), {}
    for name in EXTENSIONS:
        (austin / name).write_bytes(b"o" * 8)
        editors[name] = os.open(austin / name, os.O_RDWR)
        os.read(editors[name], 8)
    cluster.sync_sites()
    for name in EXTENSIONS:
        (munich / name).write_bytes(b"MUNICH!!")
    cluster.sync_sites()
    for name, editor in editors.items():
        fcntl.flock(editor, fcntl.LOCK_EX)
        EXTENSIONS[name](editor)
        if not IS_CONTROL:
            os.fsync(editor)
        os.pwrite(editor, b"Eoooooootail", 0)
        os.close(editor)
    cluster.sync_sites()
    contents = {name: [path.read_bytes() for path in munich.glob(f"{name}*")] for name in EXTENSIONS}
    return Result(all(any(b"MUNICH!!" in each for each in versions) for versions in contents.values()), f"{contents=}")


run_case(check_versions)
