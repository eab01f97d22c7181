#!/usr/bin/env python3
"""A program at austin stores to a shared mapping. Concurrently, munich rewrites the file shorter. After that has arrived,
the program saves under a lock: flock, msync, unlock, close. Control: it takes no lock.
Right outcome: both versions exist, one as a conflict copy."""

import fcntl
import mmap
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until

FILE_BYTES = 64
RESULT = b"result of austin"
REMOTE_CONTENT = b"munich\n"


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "table").write_bytes(b"." * FILE_BYTES)
    cluster.sync_sites()
    # No subprocess may start from here to the close: closing its inherited descriptor would save the stores.
    descriptor = os.open(austin / "table", os.O_RDWR)
    with mmap.mmap(descriptor, FILE_BYTES) as mapping:
        mapping[-len(RESULT) :] = RESULT
        expected = {mapping[:], REMOTE_CONTENT}
        (munich / "table").write_bytes(REMOTE_CONTENT)
        (munich / "done").touch()
        assert wait_until((austin / "done").exists, 20)
        if not IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping.flush()
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("table*")}
    return Result(set(contents.values()) == expected, f"msync and close succeeded; {contents=}")


run_case(check_versions)
