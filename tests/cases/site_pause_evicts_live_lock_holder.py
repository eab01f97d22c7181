#!/usr/bin/env python3
"""One mount holds `flock` on 12 files, and processes on another mount wait for them. All three nodes are paused for
17 s, as by a stall of their host, and resume. Both mounts run throughout. The holder then writes and saves each file.
Control: the nodes are killed for 17 s instead, and restarted.
Right outcome: the holder has never been silent, so it keeps its locks and each `fsync` succeeds."""

import contextlib
import fcntl
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FILE_COUNT = 12
OUTAGE_SECONDS = 17


def wait_for_lock(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        with contextlib.suppress(OSError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            signal.pause()
        time.sleep(0.05)


def check_locks(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    descriptors = []
    for index in range(FILE_COUNT):
        (cluster.get_mount("austin") / str(index)).mkdir()
        descriptors.append(os.open(cluster.get_mount("austin") / f"{index}/file", os.O_WRONLY | os.O_CREAT))
        fcntl.flock(descriptors[-1], fcntl.LOCK_EX)
    for index in range(FILE_COUNT):
        PROCESS_CONTEXT.Process(target=wait_for_lock, args=(cluster.get_mount("austin", 1) / f"{index}/file",)).start()
    time.sleep(1)

    pids = cluster.get_node_pids()
    for pid in pids.values():
        os.kill(pid, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    time.sleep(OUTAGE_SECONDS)
    for name, pid in pids.items():
        if IS_CONTROL:
            cluster.run_dev("node start", name)
        else:
            os.kill(pid, signal.SIGCONT)
    time.sleep(6)

    errors = []
    for descriptor in descriptors:
        try:
            os.write(descriptor, b"written under the lock")
            os.fsync(descriptor)
        except OSError as error:
            errors.append(error.strerror)
    return Result(not errors, f"{len(errors)} of {FILE_COUNT} saves of the lock holder fail: {set(errors)}")


run_case(check_locks)
