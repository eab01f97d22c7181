#!/usr/bin/env python3
"""A job appends to a log that another process of the mount has open for reading. All nodes are down for a while, during
which the job is killed. The reader makes no call until the site is back. Control: the job exits normally in the outage.
Right outcome: the reader's descriptor still reads the saved line."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

SAVED_LINE = b"saved line\n"


def check_reader(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    path = cluster.get_mount("austin") / "log"
    path.write_bytes(SAVED_LINE)
    has_written, may_exit = PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Event()

    def append_line() -> None:
        os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b"unsaved line\n")
        has_written.set()
        may_exit.wait()

    descriptor = os.open(path, os.O_RDONLY)
    job = PROCESS_CONTEXT.Process(target=append_line)
    job.start()
    assert has_written.wait(20)
    cluster.kill_nodes(list(cluster.get_node_pids()))
    if IS_CONTROL:
        may_exit.set()
    else:
        job.kill()
    job.join()
    cluster.run_dev("up")
    time.sleep(15)
    assert path.read_bytes().startswith(SAVED_LINE)
    try:
        content = os.pread(descriptor, 100, 0)
    except OSError as error:
        return Result(False, f"the site serves the file again, but the open descriptor gives {error}")
    return Result(content.startswith(SAVED_LINE), f"{content=}")


run_case(check_reader)
