#!/usr/bin/env python3
"""A broker maps `ledger`, reads it, and forks a worker, which closes the inherited descriptor and mapping, calls `setsid`, and locks `lock`.
The mount is paused until another mount has the lock. 5 s later the worker receives the descriptor by SCM_RIGHTS, maps it, and stores.
Control: the worker has kept the inherited descriptor. Right outcome: `ledger` does not change under the other mount's lock."""

import fcntl
import mmap
import os
import signal
import socket
import time
from pathlib import Path

from common import CASE_TIMEOUT_SECONDS, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until
from mapping_daemons import NEW_CONTENT, OLD_CONTENT, signal_first_mount
from unsavable_files import OTHER_UID


def check_ledger(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    for name, content in ("ledger", OLD_CONTENT), ("lock", b""):
        (other_mount / name).write_bytes(content)
        (other_mount / name).chmod(0o666)
    broker_socket, worker_socket = socket.socketpair()
    connection, worker_connection = PROCESS_CONTEXT.Pipe()

    def run_programs() -> None:
        os.setsid()
        os.setuid(OTHER_UID)
        descriptor = os.open(mount / "ledger", os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        assert mapping[:] == OLD_CONTENT
        if os.fork():
            broker_socket.recv(1)
            socket.send_fds(broker_socket, [b"x"], [descriptor])
            time.sleep(CASE_TIMEOUT_SECONDS)
        if not IS_CONTROL:
            mapping.close()
            os.close(descriptor)
        os.setsid()
        fcntl.flock(os.open(mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        worker_connection.send(os.getpid())
        worker_connection.recv()
        worker_socket.send(b"x")
        new_mapping = mmap.mmap(socket.recv_fds(worker_socket, 1, 1)[1][0], len(NEW_CONTENT))
        new_mapping[:] = NEW_CONTENT
        worker_connection.send(None)
        time.sleep(CASE_TIMEOUT_SECONDS)

    broker = PROCESS_CONTEXT.Process(target=run_programs)
    broker.start()
    worker_pid = connection.recv()
    try:
        signal_first_mount(cluster, signal.SIGSTOP)
        fcntl.flock(os.open(other_mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        signal_first_mount(cluster, signal.SIGCONT)
        time.sleep(5)
        connection.send(None)
        connection.poll(5)
        is_saved = wait_until(lambda: any(path.read_bytes() == NEW_CONTENT for path in other_mount.glob("ledger*")), 10)
        is_unchanged = (other_mount / "ledger").read_bytes() == OLD_CONTENT
    finally:
        os.kill(worker_pid, signal.SIGKILL)
        broker.kill()
    return Result(is_unchanged, f"{is_saved=}, {is_unchanged=}")


run_case(check_ledger, needs_root=True)
