#!/usr/bin/env python3
"""On one mount, a program has a log open with O_APPEND, and updates its header by pwritev2 with RWF_NOAPPEND (Linux 6.9).
Control: a local directory. Right outcome: the header is overwritten, and the size stays."""

import os
from pathlib import Path

from common import MissingRequirementError, Result, run_case, start_cluster_or_control

RWF_NOAPPEND = 0x20
EXPECTED = b"count=1\nrecord\n"


def check_header(work_directory: Path) -> Result:
    mount = start_cluster_or_control(work_directory, "--sites 1 --shards 2").get_mount("austin")
    contents = {}
    for name, access in ("O_WRONLY", os.O_WRONLY), ("O_RDWR", os.O_RDWR):
        descriptor = os.open(mount / name, access | os.O_CREAT | os.O_APPEND, 0o644)
        os.write(descriptor, b"count=0\nrecord\n")
        try:
            os.pwritev(descriptor, [b"count=1\n"], 0, RWF_NOAPPEND)
        except OSError as error:
            raise MissingRequirementError(f"the kernel refuses RWF_NOAPPEND: {error}") from error
        os.fsync(descriptor)
        os.close(descriptor)
        contents[name] = (mount / name).read_bytes()
    return Result(set(contents.values()) == {EXPECTED}, f"contents={contents}")


run_case(check_header)
