#!/usr/bin/env python3
"""The disks for chunks are full. A process extends a file, and is killed, which discards the write. A second mount then
saves 3,000 bytes. Control: the process does not write.
Right outcome: `stat` and a read on the first mount give 3,000 bytes."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Result, run_case, wait_until
from unsavable_files import EDIT_BYTES, fill_chunk_disk, start_cluster_with_chunk_disk, write_edit

SAVED_BYTES = 3000


def extend_file(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    if not IS_CONTROL:
        write_edit(descriptor)
    time.sleep(200)


def check_size(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    first, second = (cluster.get_mount("austin", index) / "file" for index in range(2))
    first.write_bytes(b"old")
    fill_chunk_disk(cluster)
    writer = PROCESS_CONTEXT.Process(target=extend_file, args=(first,))
    writer.start()
    assert IS_CONTROL or wait_until(lambda: first.stat().st_size == EDIT_BYTES, 20)
    writer.kill()
    writer.join()
    # The kernel releases the handle in the background.
    time.sleep(1)
    second.write_bytes(b"n" * SAVED_BYTES)
    sizes = [second.stat().st_size, first.stat().st_size, len(first.read_bytes())]
    return Result(set(sizes) == {SAVED_BYTES}, f"stat on the second mount, and stat and read on the first: {sizes}")


run_case(check_size, needs_root=True)
