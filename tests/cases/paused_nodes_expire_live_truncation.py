#!/usr/bin/env python3
"""A job opens a log with O_TRUNC and writes to it. All nodes are then paused for 10.5 s, during which a second mount appends
a line and calls fsync. No mount stops. Control: a pause of 8 s. Right outcome: the job's close saves its output,
and the appended line follows that."""

import os
import signal
import threading
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

PAUSE_SECONDS = 8 if IS_CONTROL else 10.5
FSYNC_DELAY_SECONDS = 3
OUTPUT = b"output of the job\n" * 10_000
LINE = b"appended line\n"


def append_line(descriptor: int) -> None:
    os.write(descriptor, LINE)
    os.fsync(descriptor)


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first_path, second_path = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    first_path.write_bytes(b"old content\n")
    appender = os.open(second_path, os.O_WRONLY | os.O_APPEND)
    rewriter = os.open(first_path, os.O_WRONLY | os.O_APPEND | os.O_TRUNC)
    os.write(rewriter, OUTPUT)
    pids = cluster.get_node_pids().values()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(FSYNC_DELAY_SECONDS)
    thread = threading.Thread(target=append_line, args=(appender,))
    thread.start()
    time.sleep(PAUSE_SECONDS - FSYNC_DELAY_SECONDS)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    thread.join()
    close_error = None
    try:
        os.close(rewriter)
    except OSError as error:
        close_error = error
    content = second_path.read_bytes()
    return Result(
        close_error is None and content == OUTPUT + LINE,
        f"close_error={close_error}; size={len(content)}; content={content[:30]!r}",
    )


run_case(check_content)
