#!/usr/bin/env python3
"""One `read` of 4 MiB that bypasses the page cache returns one version, although the mount may not trace its caller.

The reader's mount runs in a PID namespace of its own, and another mount rewrites the file through `O_RDWR`.
In the control, the mount shares the reader's namespace.
"""

import itertools
import os
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

FILE_BYTES = 4 * MIB
# Below the 5 s after which a periodic commit could save a part of one `pwrite`.
DURATION_SECONDS = 4
# A read that takes longer may mix versions.
READ_TIMEOUT_SECONDS = 1


def rewrite_file(descriptor: int) -> None:
    for value in itertools.cycle(range(2, 256)):
        os.pwrite(descriptor, bytes([value]) * FILE_BYTES, 0)
        os.fsync(descriptor)


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1")
    mount_point, writer_path = work_directory / "container", cluster.get_mount("austin") / "table"
    mount_point.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount_point]
    subprocess.Popen(([] if IS_CONTROL else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount_point.is_mount, 20)
    writer_path.write_bytes(b"\1" * FILE_BYTES)
    writer = PROCESS_CONTEXT.Process(target=rewrite_file, args=(os.open(writer_path, os.O_RDWR),))
    writer.start()
    deadline = time.monotonic() + DURATION_SECONDS
    descriptor = os.open(mount_point / "table", os.O_RDWR)
    read_count = mixed_count = 0
    while (start_time := time.monotonic()) < deadline:
        data = os.pread(descriptor, FILE_BYTES, 0)
        is_timely = time.monotonic() - start_time < READ_TIMEOUT_SECONDS
        read_count += 1
        mixed_count += is_timely and data.count(data[0]) != FILE_BYTES
    writer.kill()
    return Result(mixed_count == 0, f"{read_count=}, {mixed_count=}")


run_case(check_reads, commands=["unshare"], needs_root=True)
