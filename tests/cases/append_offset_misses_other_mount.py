#!/usr/bin/env python3
"""The offset after an append is the end of its bytes, also if another mount of the site has appended before.

No calls overlap. The control calls `fstat` before the append.
"""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_offset(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    first_path, second_path = (cluster.get_mount("austin", index) / "log" for index in range(2))
    descriptor = os.open(first_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, b"a")
    os.fsync(descriptor)
    with second_path.open("ab") as file:
        file.write(b"b" * 100)
    if IS_CONTROL:
        os.fstat(descriptor)
    os.write(descriptor, b"c")
    os.fsync(descriptor)
    offset, expected_offset = os.lseek(descriptor, 0, os.SEEK_CUR), second_path.read_bytes().index(b"c") + 1
    return Result(offset == expected_offset, f"the offset after the append is {offset}; expected {expected_offset}")


run_case(check_offset)
