#!/usr/bin/env python3
"""A job at austin locks a file whose data is still arriving from munich, and blocks in a write at its end. The job is
killed with SIGKILL and reaped. A second job takes the lock, replaces the content, and fsync and close succeed.
No node or link fails. Control: the first job is not killed. Right outcome: the file has the second job's content."""

import fcntl
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

FILE_BYTES = 8 * MIB
CONTENT = b"result of the second job\n"


def extend_file(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"record of the killed job\n", FILE_BYTES)
    os.close(descriptor)


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 10")
    first_path, second_path = [cluster.get_mount("austin", index) / "results" for index in range(2)]
    (cluster.get_mount("munich") / "results").write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: first_path.exists() and first_path.stat().st_size == FILE_BYTES, 20)
    job = PROCESS_CONTEXT.Process(target=extend_file, args=(first_path,))
    job.start()
    time.sleep(0.5)
    if not IS_CONTROL:
        job.kill()
    job.join()
    descriptor = os.open(second_path, os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.ftruncate(descriptor, 0)
    os.write(descriptor, CONTENT)
    os.fsync(descriptor)
    start_time = time.monotonic()
    wait_until(lambda: os.fstat(descriptor).st_size != len(CONTENT), 20)
    elapsed = time.monotonic() - start_time
    os.close(descriptor)
    content = second_path.read_bytes()
    return Result(
        content == CONTENT,
        f"{elapsed:.1f} s after the fsync, under the second job's lock: size={len(content)}, "
        f"expected {len(CONTENT)}; the file ends with {content[-25:]!r}",
    )


run_case(check_content)
