#!/usr/bin/env python3
"""A process has a result file open and mapped. Another mount overwrites the file, closes it and creates a marker. The process
sees the marker, and reads the mapping, then the file by sendfile, splice and copy_file_range. Control: it calls fstat first.
Right outcome: all four give the new bytes."""

import mmap
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_bytes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    (second / "result").write_bytes(b"old")
    descriptor, (pipe_output, pipe_input) = os.open(first / "result", os.O_RDONLY), os.pipe()
    mapping = mmap.mmap(descriptor, 3, prot=mmap.PROT_READ)
    assert mapping[:] == b"old"
    (second / "result").write_bytes(b"new")
    (second / "done").touch()
    assert (first / "done").exists()
    if IS_CONTROL:
        os.fstat(descriptor)
    contents = {"mapping": mapping[:]}
    contents["sendfile"] = os.read(pipe_output, os.sendfile(pipe_input, descriptor, 0, 3))
    contents["splice"] = os.read(pipe_output, os.splice(descriptor, pipe_input, 3, offset_src=0))
    with (first / "copy").open("wb") as copy:
        os.copy_file_range(descriptor, copy.fileno(), 3, 0)
    contents["copy_file_range"] = (first / "copy").read_bytes()
    return Result(set(contents.values()) == {b"new"}, f"contents={contents}")


run_case(check_bytes)
