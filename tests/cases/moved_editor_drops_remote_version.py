#!/usr/bin/env python3
"""An editor at austin has read a file without a lock, and munich rewrites it. A viewer on the editor's mount takes a lock. The editor
then stores to its mapping, writes beside its mapping, or reads one byte and saves its old content. Control: no lock.
Right outcome: the version of munich exists unchanged, beside one with the edit."""

import fcntl
import mmap
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

NAMES = ["store", "write", "reread"]


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    handles = {}
    for name in NAMES:
        (austin / name).write_bytes(b"oooo")
        editor = os.open(austin / name, os.O_RDWR)
        handles[name] = editor, mmap.mmap(editor, 4), os.open(austin / name, os.O_RDONLY)
        os.read(editor, 4)
    cluster.sync_sites()
    for name in NAMES:
        (munich / name).write_bytes(b"mmmm")
    cluster.sync_sites()
    for name, (editor, mapping, viewer) in handles.items():
        if not IS_CONTROL:
            fcntl.flock(viewer, fcntl.LOCK_SH)
            fcntl.flock(viewer, fcntl.LOCK_UN)
        if name == "store":
            mapping[:1] = b"E"
            mapping.flush()
        else:
            os.pread(editor, 1 if name == "reread" else 0, 0)
            os.pwrite(editor, b"Eooo", 0)
        mapping.close()
        os.close(editor)
    cluster.sync_sites()
    contents = {name: sorted(path.read_bytes() for path in munich.glob(f"{name}*")) for name in NAMES}
    return Result(all(each[0].startswith(b"E") and each[1:] == [b"mmmm"] for each in contents.values()), f"{contents=}")


run_case(check_versions)
