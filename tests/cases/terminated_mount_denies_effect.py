#!/usr/bin/env python3
"""A mount receives SIGTERM while it has sent a `mkdir` to paused nodes, which can execute it once they continue.
Right outcome: the call fails, and not with `EIO`, which would promise that it has no effect."""

import errno
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import Cluster, Result, run_case, wait_until


def is_stopped(pid: int) -> bool:
    try:
        return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):
        return False


def check_error(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1")
    parent = cluster.get_mount("austin") / "parent"
    parent.mkdir()
    descriptor, node_pids = os.open(parent, os.O_DIRECTORY), cluster.get_node_pids().values()
    # The mount then caches the directory, so that the last `mkdir` needs no other call.
    for name in range(100):
        os.mkdir(str(name), dir_fd=descriptor)
    for pid in node_pids:
        os.kill(pid, signal.SIGSTOP)
    # A node can answer until each of its threads has stopped.
    assert wait_until(lambda: all(map(is_stopped, node_pids)), 20)
    with ThreadPoolExecutor() as executor:
        call = executor.submit(os.mkdir, "last", dir_fd=descriptor)
        time.sleep(0.5)
        cluster.signal_mounts(signal.SIGTERM)
        error = call.exception()
    for pid in node_pids:
        os.kill(pid, signal.SIGCONT)
    return Result(isinstance(error, OSError) and error.errno != errno.EIO, f"the result of mkdir is {error!r}")


run_case(check_error)
