#!/usr/bin/env python3
"""One user opens a file with set-id bits, and the same or another user changes it through that descriptor.
Control: a local directory. Right outcome: each call has the result, and leaves the mode, that it has on Linux."""

import contextlib
import itertools
import os
import stat
from collections.abc import Callable, Iterator
from pathlib import Path

from common import Result, run_case, start_cluster_or_control

OWNER_UID, MEMBER_UID, OTHER_UID, FILE_GID = 1000, 1001, 1002, 50
EDITS: dict[str, Callable[[int], object]] = {
    "write": lambda descriptor: os.write(descriptor, b"new"),
    "ftruncate": lambda descriptor: os.ftruncate(descriptor, 0),
    "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 100),
}


@contextlib.contextmanager
def switch_user(uid: int) -> Iterator[None]:
    os.setgroups([FILE_GID] if uid == MEMBER_UID else [])
    os.seteuid(uid)
    try:
        yield
    finally:
        os.seteuid(0)


def open_new_file(path: Path, mode: int, uid: int) -> int:
    path.write_text("old")
    os.chown(path, OWNER_UID, FILE_GID)
    path.chmod(mode)
    with switch_user(uid):
        return os.open(path, os.O_WRONLY)


def check_modes(work_directory: Path) -> Result:
    mount, faults = start_cluster_or_control(work_directory, "--sites 1 --shards 2").get_mount("austin"), []
    uids = [0, MEMBER_UID, OTHER_UID]
    for edit, mode, opener, writer, is_unlinked in itertools.product(EDITS, [0o6777, 0o2666], uids, uids, [False, True]):
        path = mount / f"{edit},{mode=:o},{opener=},{writer=},{is_unlinked=}"
        descriptor = open_new_file(path, mode, opener)
        if is_unlinked:
            path.unlink()
        with switch_user(writer):
            EDITS[edit](descriptor)
        modes = {stat.S_IMODE(os.fstat(descriptor).st_mode)}
        os.fsync(descriptor)
        modes.add(stat.S_IMODE(os.fstat(descriptor).st_mode))
        os.close(descriptor)
        if modes != {mode if writer == 0 or (writer, mode) == (MEMBER_UID, 0o2666) else mode & 0o777}:
            faults.append(path.name)
    descriptor = open_new_file(mount / "chown", 0o6777, OWNER_UID)
    with switch_user(OTHER_UID), contextlib.suppress(PermissionError):
        os.fchown(descriptor, -1, -1)
        faults.insert(0, "fchown(-1, -1)")
    return Result(not faults, f"{len(faults)} calls differ: {faults[:4]}")


run_case(check_modes, needs_root=True)
