#!/usr/bin/env python3
"""A program takes an `flock`, and becomes a daemon by `fork` and `setsid`. Its mount is paused until a second mount has the lock, and has saved `list`.
The daemon then removes that file. Control: it omits `setsid`. Right outcome: the removal fails, and the file stays."""

import fcntl
import os
import signal
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case
from mapping_daemons import signal_first_mount


def run_daemon(mount: Path, connection: Connection) -> None:
    os.setsid()
    fcntl.flock(os.open(mount / "lock", os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)
    if os.fork():
        os._exit(0)
    if connection.poll(120):
        if not IS_CONTROL:
            os.setsid()
        try:
            (mount / "list").unlink()
            connection.send(None)
        except OSError as error:
            connection.send(error)


def check_file(work_directory: Path) -> Result:
    cluster, (connection, daemon_connection) = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), PROCESS_CONTEXT.Pipe()
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    parent = PROCESS_CONTEXT.Process(target=run_daemon, args=(mount, daemon_connection))
    parent.start()
    parent.join()
    signal_first_mount(cluster, signal.SIGSTOP)
    fcntl.flock(os.open(other_mount / "lock", os.O_RDONLY), fcntl.LOCK_EX)
    (other_mount / "list").write_text("saved under the lock")
    signal_first_mount(cluster, signal.SIGCONT)
    connection.send(None)
    error, has_file = connection.recv(), (other_mount / "list").exists()
    return Result(error is not None and has_file, f"{error=}, {has_file=}")


run_case(check_file)
