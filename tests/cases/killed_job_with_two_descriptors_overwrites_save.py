#!/usr/bin/env python3
"""A job at austin overwrites the start of a file whose data is still arriving from munich, so its close has to wait.
It has opened the file twice. It is killed and reaped. A second job on another mount replaces the content.
Control: the first job is not killed. Right outcome: after the transfer, the file has the second job's content."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

# The transfer outlasts the 15 s for which a killed process waits in each of its two closes.
FILE_BYTES = 42 * MIB
TRANSFER_TIMEOUT_SECONDS = 50
CONTENT = b"result of the second job\n"


def overwrite_header(path: Path) -> None:
    os.open(path, os.O_WRONLY)
    os.write(os.open(path, os.O_WRONLY), b"header of the killed job\n")
    if not IS_CONTROL:
        os.kill(os.getpid(), signal.SIGKILL)


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 10")
    first_path, second_path = [cluster.get_mount("austin", index) / "results" for index in range(2)]
    (cluster.get_mount("munich") / "results").write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: first_path.exists() and first_path.stat().st_size == FILE_BYTES, 20)
    start_time = time.monotonic()
    job = PROCESS_CONTEXT.Process(target=overwrite_header, args=(first_path,))
    job.start()
    job.join()
    exit_seconds = time.monotonic() - start_time
    second_path.write_bytes(CONTENT)
    wait_until(lambda: second_path.read_bytes() != CONTENT, TRANSFER_TIMEOUT_SECONDS - exit_seconds)
    content = second_path.read_bytes()
    return Result(content == CONTENT, f"the job exited after {exit_seconds:.1f} s; content={content[:30]!r}")


run_case(check_content)
