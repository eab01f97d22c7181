#!/usr/bin/env python3
"""The disks for chunks are full. A process overwrites a file, and its `close` fails while a reader of its mount keeps the file open.
A second mount then saves the file, and the disks get space again. Control: the process does not write.
Right outcome: both mounts show the second mount's content, and there is no conflict copy."""

import errno
import os
import time
from pathlib import Path

from common import IS_CONTROL, Result, run_case
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk, write_edit

SAVED_CONTENT = b"saved later"
# Exceeds the interval of the periodic commit.
RETRY_SECONDS = 12


def check_content(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    first, second = (cluster.get_mount("austin", index) / "file" for index in range(2))
    first.write_bytes(b"old")
    fill_chunk_disk(cluster)
    reader, writer, error_number = os.open(first, os.O_RDONLY), os.open(first, os.O_WRONLY), 0
    if not IS_CONTROL:
        write_edit(writer)
    try:
        os.close(writer)
    except OSError as error:
        error_number = error.errno
    assert error_number == (0 if IS_CONTROL else errno.ENOSPC), f"`close` gave {error_number=}"
    second.write_bytes(SAVED_CONTENT)
    (work_directory / "disk" / "filler").unlink()
    time.sleep(RETRY_SECONDS)
    contents = [os.pread(reader, 100, 0)]
    os.close(reader)
    contents += [first.read_bytes()[:100], second.read_bytes()[:100]]
    names = os.listdir(second.parent)
    return Result(set(contents) == {SAVED_CONTENT} and names == ["file"], f"{contents=}, {names=}")


run_case(check_content, needs_root=True)
