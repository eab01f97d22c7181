#!/usr/bin/env python3
"""The disks for chunks are full. One user has written a file, and keeps it open. Another user of that mount then creates a marker, in a session of its own.
Control: it stays in the session of the writer. Right outcome: another mount does not see the marker without the write."""

from pathlib import Path

from common import IS_CONTROL, Result, run_as_user, run_case
from unsavable_files import (
    EDIT_BYTES,
    OTHER_UID,
    WRITER_UID,
    fill_chunk_disk,
    start_cluster_with_chunk_disk,
    start_editor,
)


def check_order(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    run_as_user(WRITER_UID, "touch", mount / "output")
    fill_chunk_disk(cluster)
    start_editor(mount / "output", WRITER_UID)
    run_as_user(OTHER_UID, "mkdir", mount / "marker", check=False, start_new_session=not IS_CONTROL)
    has_marker, size = (other_mount / "marker").exists(), (other_mount / "output").stat().st_size
    return Result(not has_marker or size == EDIT_BYTES, f"{has_marker=}, {size=}")


run_case(check_order, needs_root=True)
