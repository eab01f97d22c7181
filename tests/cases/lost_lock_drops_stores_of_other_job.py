#!/usr/bin/env python3
"""Two jobs of one user run on one mount, each under a lock of its own. The mount is paused, and another mount takes the first job's lock.
The second job never loses its lock. It stores a new count to its mapping, unlocks, and creates a marker.
Control: nobody takes the first job's lock.
Right outcome: one of the second job's calls fails, or the next holder of its lock reads the new count."""

import fcntl
import mmap
import os
import signal
import time
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

USER_UID = 1001


def hold_lock(root: Path, connection: Connection) -> None:
    os.setsid()
    os.setuid(USER_UID)
    fcntl.flock(os.open(root / "first.lock", os.O_WRONLY), fcntl.LOCK_EX)
    connection.send("locked")
    connection.poll(60)


def update_counter(root: Path, connection: Connection) -> None:
    os.setsid()
    os.setuid(USER_UID)
    lock = os.open(root / "second.lock", os.O_WRONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    mapping = mmap.mmap(os.open(root / "counter", os.O_RDWR), 1)
    mapping[0:1] = b"1"
    connection.send("stored")
    connection.recv()
    try:
        fcntl.flock(lock, fcntl.LOCK_UN)
        (root / "marker").mkdir()
        connection.send("succeeded")
    except OSError as error:
        connection.send(repr(error))
    connection.poll(30)


def check_counter(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
    mount_pid = next(pid for pid, arguments in find_processes(cluster.directory).items() if arguments[1] == "mount" and str(first) in arguments)
    first.chmod(0o777)
    for name in "first.lock", "second.lock", "counter":
        (first / name).write_text("0")
        os.chown(first / name, USER_UID, USER_UID)
    processes = []
    for job in hold_lock, update_counter:
        connection, job_connection = PROCESS_CONTEXT.Pipe()
        processes.append(PROCESS_CONTEXT.Process(target=job, args=(first, job_connection)))
        processes[-1].start()
        connection.recv()
    os.kill(mount_pid, signal.SIGSTOP)
    if IS_CONTROL:
        time.sleep(16)
    else:
        fcntl.flock(os.open(second / "first.lock", os.O_WRONLY), fcntl.LOCK_EX)
    os.kill(mount_pid, signal.SIGCONT)
    time.sleep(4)
    connection.send("continue")
    outcome = connection.recv()
    fcntl.flock(os.open(second / "second.lock", os.O_WRONLY), fcntl.LOCK_EX)
    count = (second / "counter").read_text()
    for process in processes:
        process.kill()
    return Result(outcome != "succeeded" or count == "1", f"{outcome=}, {count=}, names={sorted(os.listdir(second))}")


run_case(check_counter, needs_root=True)
