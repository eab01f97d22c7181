#!/usr/bin/env python3
"""After the parent of a mount point is renamed, `SEEK_END` still follows another mount's truncation.

The control does not rename the parent.
"""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

EXPECTED_CONTENT = b"first\nsecond\n"


def append_after_truncation(appender_path: Path, truncator_path: Path) -> bytes:
    truncator_path.write_bytes(b"x" * 10_000)
    descriptor = os.open(appender_path, os.O_WRONLY)
    with truncator_path.open("ab") as file:
        file.truncate(0)
        file.write(b"first\n")
    os.lseek(descriptor, 0, os.SEEK_END)
    os.write(descriptor, b"second\n")
    os.close(descriptor)
    return truncator_path.read_bytes()


def check_append(work_directory: Path) -> Result:
    parent = Cluster(work_directory, "--sites 1 --mounts 2").get_mount("austin").parent
    current_parent = parent if IS_CONTROL else parent.rename(parent.with_name("renamed"))
    try:
        content = append_after_truncation(current_parent / "austin-0" / "log", current_parent / "austin-1" / "log")
    finally:
        current_parent.rename(parent)
    summary = f"the file has {len(content)} bytes with {content.count(0)} zeros; expected {len(EXPECTED_CONTENT)} bytes"
    return Result(content == EXPECTED_CONTENT, summary)


run_case(check_append)
