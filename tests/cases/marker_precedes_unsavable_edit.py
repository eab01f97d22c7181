#!/usr/bin/env python3
"""The disks for chunks are full. A worker makes an edit that cannot be saved, keeps its file open, and tells its parent,
which creates a marker. A second mount sees the marker, and examines the file. Control: the disks have space.
Right outcome: the marker is refused and does not exist, or the size of the file shows the write."""

from pathlib import Path

from common import IS_CONTROL, Result, run_case
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk, start_editor


def check_order(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    path = first / "database"
    path.write_bytes(b"old")
    if not IS_CONTROL:
        fill_chunk_disk(cluster)
    start_editor(path, 0)
    try:
        (first / "done").mkdir()
    except OSError as error:
        return Result(not (second / "done").exists(), f"the marker was refused: {error}")
    assert (second / "done").exists()
    has_edit = (second / path.name).stat().st_size == EDIT_BYTES
    return Result(has_edit, f"beside the marker, has_edit={has_edit}")


run_case(check_order, needs_root=True)
