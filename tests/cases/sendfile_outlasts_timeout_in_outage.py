#!/usr/bin/env python3
"""A process has saved a file through an `O_RDWR` handle, which it keeps open and never maps. A server on the same soft mount has the file open
with `O_RDONLY`. The site loses its quorum, and 10 s later the server calls `sendfile`. Control: the writer's handle is `O_WRONLY`.
Right outcome: `sendfile` returns the data or fails within 15 s, as `read` does.

With WRITABLE_SOURCE=1, the handle of the server is `O_RDWR` too."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

# Exceeds the time for which a holder relies on its delegation.
OUTAGE_DELAY_SECONDS = 10
MAX_CALL_SECONDS = 30


def send_range(descriptor: int) -> None:
    with contextlib.suppress(OSError):
        os.sendfile(os.pipe()[1], descriptor, 3 * MIB, 4096)


def check_timeout(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    path = cluster.get_mount("austin") / "file"
    writer = os.open(path, os.O_CREAT | (os.O_WRONLY if IS_CONTROL else os.O_RDWR))
    os.write(writer, os.urandom(4 * MIB))
    os.fsync(writer)
    reader = os.open(path, os.O_RDWR if os.environ.get("WRITABLE_SOURCE") == "1" and not IS_CONTROL else os.O_RDONLY)
    os.pread(reader, 1, 0)
    cluster.kill_nodes(["austin-1", "austin-2"])
    time.sleep(OUTAGE_DELAY_SECONDS)
    server, start_time = PROCESS_CONTEXT.Process(target=send_range, args=(reader,)), time.monotonic()
    server.start()
    server.join(MAX_CALL_SECONDS)
    is_waiting, seconds = server.is_alive(), time.monotonic() - start_time
    server.kill()
    return Result(seconds < 15, f"{is_waiting=} after {seconds:.0f} s")


run_case(check_timeout)
