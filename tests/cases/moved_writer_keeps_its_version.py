#!/usr/bin/env python3
"""A writer at austin has a file open, and munich changes it. Another handle of the writer's mount then looks at the file, and the
writer edits it. This runs for each combination of these steps. Control: the other handle does nothing.
Right outcome: the version of munich exists unchanged, beside the result of the edit on the writer's own version. Under a lock, the edit
applies to the version of munich, as on a local disk, and that also exists unchanged unless the result starts with it."""

import fcntl
import itertools
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

BASE = b"base;" * 1000
REMOTE_CONTENTS = {
    "empty": b"",
    "shorter": b"munich;",
    "equal": BASE.upper(),
    "longer": b"munich;" * 2000,
    "appended": BASE + b"munich;",
}
WRITER_FLAGS = {"editor": os.O_RDWR, "locking_editor": os.O_RDWR, "write_only": os.O_WRONLY}
VIEWER_FLAGS = {"reader": os.O_RDONLY, "locker": os.O_RDONLY, "writable_locker": os.O_RDWR}
EDITS = {
    "overwrite": lambda descriptor: os.pwrite(descriptor, b"austin", 2),
    "write_at_start": lambda descriptor: os.pwrite(descriptor, b"austin", 0),
    "write_at_end": lambda descriptor: os.pwrite(descriptor, b"austin", len(BASE)),
    "shorten": lambda descriptor: os.ftruncate(descriptor, 10),
    "extend": lambda descriptor: os.ftruncate(descriptor, 6000),
    "allocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 6000),
}


def compute_edited_content(path: Path, content: bytes, edit: str) -> bytes:
    path.write_bytes(content)
    with path.open("r+b") as file:
        EDITS[edit](file.fileno())
    return path.read_bytes()


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    rows = {"-".join(row): row for row in itertools.product(WRITER_FLAGS, REMOTE_CONTENTS, VIEWER_FLAGS, EDITS)}
    edited_contents = {
        name: compute_edited_content(
            work_directory / "local", REMOTE_CONTENTS[remote] if writer == "locking_editor" else BASE, edit
        )
        for name, (writer, remote, _, edit) in rows.items()
    }
    descriptors, failures = {}, []
    for name, (writer, _, viewer, _) in rows.items():
        (austin / name).write_bytes(BASE)
        descriptors[name] = os.open(austin / name, WRITER_FLAGS[writer]), os.open(austin / name, VIEWER_FLAGS[viewer])
        if writer != "write_only":
            os.read(descriptors[name][0], len(BASE))
    cluster.sync_sites()
    for name, (_, remote, _, _) in rows.items():
        (munich / name).write_bytes(REMOTE_CONTENTS[remote])
    cluster.sync_sites()
    for name, (writer, remote, viewer, edit) in rows.items():
        writer_descriptor, viewer_descriptor = descriptors[name]
        if not IS_CONTROL:
            if viewer != "reader":
                fcntl.flock(viewer_descriptor, fcntl.LOCK_SH)
            if os.pread(viewer_descriptor, 20000, 0) != REMOTE_CONTENTS[remote] and viewer != "reader":
                failures.append(f"{name}: read under the lock")
            fcntl.flock(viewer_descriptor, fcntl.LOCK_UN)
        if writer == "locking_editor":
            fcntl.flock(writer_descriptor, fcntl.LOCK_EX)
        EDITS[edit](writer_descriptor)
        if writer != "write_only" and os.pread(writer_descriptor, 20000, 0) != edited_contents[name]:
            failures.append(f"{name}: read after the edit")
        os.close(writer_descriptor)
    cluster.sync_sites()
    for name, (writer, remote, _, _) in rows.items():
        contents = sorted(path.read_bytes() for path in munich.glob(f"{name}*"))
        edited, remote_content = edited_contents[name], REMOTE_CONTENTS[remote]
        is_extended = writer == "locking_editor" and contents == [edited] and edited.startswith(remote_content)
        if contents != sorted([remote_content, edited]) and not is_extended:
            failures.append(f"{name}: sizes {list(map(len, contents))}")
    return Result(not failures, f"{len(failures)} failures in {len(rows)} combinations: {failures[:8]}")


run_case(check_versions)
