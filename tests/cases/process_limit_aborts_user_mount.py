#!/usr/bin/env python3
"""A user with `ulimit -u 60` has a mount, which is idle for 12 s. The user's jobs then reach that limit for 3 s, in which
another mount overwrites a file that the user has read. Control: the jobs stay below the limit.
Right outcome: the mount keeps running, and shows the new content once the jobs have ended."""

import contextlib
import os
import resource
import threading
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case
from user_mounts import become_user, start_user_mount

MAX_TASK_COUNT = 60


def run_jobs(path: Path, connection) -> None:
    become_user([])
    resource.setrlimit(resource.RLIMIT_NPROC, (MAX_TASK_COUNT, MAX_TASK_COUNT))
    descriptor, jobs_ended = os.open(path, os.O_RDONLY), threading.Event()
    os.pread(descriptor, 100, 0)
    time.sleep(12)
    with contextlib.suppress(RuntimeError):
        for _ in range(5 if IS_CONTROL else MAX_TASK_COUNT):
            threading.Thread(target=jobs_ended.wait).start()
    connection.send(None)
    time.sleep(3)
    jobs_ended.set()
    connection.recv()
    try:
        connection.send(repr(path.read_bytes()))
    except OSError as error:
        connection.send(error.strerror)


def check_mount(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --wan none")
    path = cluster.get_mount("austin") / "file"
    path.write_bytes(b"old")
    mount_point, process = start_user_mount(cluster, "prlimit", f"--nproc={MAX_TASK_COUNT}")
    connection, child_connection = PROCESS_CONTEXT.Pipe()
    PROCESS_CONTEXT.Process(target=run_jobs, args=(mount_point / "file", child_connection)).start()
    connection.recv()
    path.write_bytes(b"new")
    connection.send(None)
    outcome = connection.recv()
    log = (mount_point.parent / "mount.log").read_text()
    return Result(outcome == "b'new'", f"the read gave {outcome}; exit status of the mount: {process.poll()}; log: {log[-250:]}")


run_case(check_mount, commands=["prlimit"], needs_root=True)
