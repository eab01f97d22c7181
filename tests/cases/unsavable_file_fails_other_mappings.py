#!/usr/bin/env python3
"""In a partition, one user at austin overwrites a byte of a file whose data has not arrived, and keeps it open. A second
user, who never touches that file, writes a new local file through a shared mapping, as linkers do, and closes it.
Control: the second user calls pwrite. Right outcome: close succeeds, and the file has its content."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_as_user, run_case, wait_until

WRITER_UID = 1000
OTHER_UID = 1001
FILE_BYTES = 32 * MIB


def check_output(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    path = austin / "database"
    run_as_user(OTHER_UID, "mkdir", austin / "home")
    run_as_user(WRITER_UID, "sh", "-c", f"umask 077; head -c {FILE_BYTES} /dev/urandom >database", cwd=munich)
    assert wait_until(lambda: path.exists() and path.stat().st_size == FILE_BYTES, 20)
    cluster.run_dev("partition", "munich")
    has_written = PROCESS_CONTEXT.Event()

    def edit_file() -> None:
        os.setuid(WRITER_UID)
        os.pwrite(os.open(path, os.O_WRONLY), b"x", 0)
        has_written.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=edit_file).start()
    assert has_written.wait(20)
    os.setuid(OTHER_UID)
    output_path, expected = austin / "home" / "output", b"result\n" * 1000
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
