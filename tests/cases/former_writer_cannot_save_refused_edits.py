#!/usr/bin/env python3
"""A job keeps a file open while its fileset is handed to another site and back, and overwrites it in between.
Right outcome: the job gets EROFS, its user can still save other files, and the file keeps what the other writer has saved."""

import contextlib
import errno
import os
from collections.abc import Callable
from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command


def find_error_number(call: Callable[[], object]) -> int | None:
    try:
        call()
    except OSError as error:
        return error.errno
    return None


def check_handover(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_command(BINARY, "fileset", "create", austin / "a")
    (austin / "a/file").write_text("first")
    descriptor = os.open(austin / "a/file", os.O_WRONLY)
    run_command(BINARY, "fileset", "set", austin / "a", "--writer", "munich")
    error_number = find_error_number(lambda: os.pwrite(descriptor, b"stale", 0))
    (austin / "other").write_text("saved")
    error_number = error_number or find_error_number(lambda: os.fsync(descriptor))
    (munich / "a/file").write_text("newer")
    run_command(BINARY, "fileset", "set", munich / "a", "--writer", "austin")
    with contextlib.suppress(OSError):
        os.close(descriptor)
    cluster.sync_sites()
    files = [{path.name: path.read_text() for path in [*mount.glob("a/*"), *mount.glob("other")]} for mount in (austin, munich)]
    with (austin / "a/file").open("a") as file:
        file.write(" again")
    is_passed = error_number == errno.EROFS and files == [{"file": "newer", "other": "saved"}] * 2
    return Result(is_passed and (austin / "a/file").read_text() == "newer again", f"{error_number=}, {files=}")


run_case(check_handover, needs_root=True)
