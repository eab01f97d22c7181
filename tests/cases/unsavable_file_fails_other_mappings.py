#!/usr/bin/env python3
"""The disks for chunks are full. One user has an edit that cannot be saved, and keeps its file open. A second
user, who never touches that file, writes a new small file through a shared mapping, as linkers do, and closes it.
Control: the second user calls pwrite. Right outcome: close succeeds, and the file has its content."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, Result, run_case
from unsavable_files import OTHER_UID, create_unsavable_file


def check_output(work_directory: Path) -> Result:
    austin = create_unsavable_file(work_directory)
    os.setuid(OTHER_UID)
    output_path, expected = austin / "home" / "output", b"result\n" * 500
    descriptor = os.open(output_path, os.O_RDWR | os.O_CREAT, 0o644)
    os.ftruncate(descriptor, len(expected))
    if IS_CONTROL:
        os.pwrite(descriptor, expected, 0)
    else:
        with mmap.mmap(descriptor, len(expected)) as mapping:
            mapping[:] = expected
    failure = None
    try:
        os.close(descriptor)
    except OSError as error:
        failure = error
    time.sleep(10)
    content = output_path.read_bytes()
    return Result(failure is None and content == expected, f"{failure=}; {len(content)} of {len(expected)} bytes")


run_case(check_output, needs_root=True)
