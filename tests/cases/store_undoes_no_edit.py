#!/usr/bin/env python3
"""A process stores to a shared mapping. Another handle, of the same mount or of a second one, then appends, overwrites, truncates or
punches a hole in that page, and calls `fsync`. The process stores again, and calls `msync`.
Right outcome: both mounts show the stores and the edit, as a local directory does."""

import itertools
import mmap
import os
from pathlib import Path

from common import Cluster, Result, run_case, run_command

EDITS = {
    "append": lambda path, descriptor: os.pwritev(descriptor, [b"record"], 0, os.RWF_APPEND),
    "overwrite": lambda path, descriptor: os.pwrite(descriptor, b"field", 50),
    "truncate": lambda path, descriptor: os.ftruncate(descriptor, 20),
    "punch": lambda path, descriptor: run_command("fallocate", "--punch-hole", "--offset", 30, "--length", 10, path),
}


def store_and_edit(mapped_path: Path, edited_path: Path, size: int, edit_name: str) -> None:
    mapped_path.write_bytes(b"0" * size)
    with mapped_path.open("r+b") as file, mmap.mmap(file.fileno(), size) as mapping:
        descriptor = os.open(edited_path, os.O_WRONLY)
        mapping[:5] = b"first"
        EDITS[edit_name](edited_path, descriptor)
        os.fsync(descriptor)
        mapping[5:11] = b"second"
        mapping.flush()
        os.close(descriptor)


def check_contents(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mounts, wrong_names = [cluster.get_mount("austin", index) for index in range(2)], []
    for size, edit_name, editor_index in itertools.product([100, 100_000], EDITS, range(2)):
        name = f"{edit_name}-{size}-{editor_index}"
        store_and_edit(work_directory / name, work_directory / name, size, edit_name)
        store_and_edit(mounts[0] / name, mounts[editor_index] / name, size, edit_name)
        if any((mount / name).read_bytes() != (work_directory / name).read_bytes() for mount in mounts):
            wrong_names.append(name)
    return Result(not wrong_names, f"{wrong_names=}")


run_case(check_contents)
