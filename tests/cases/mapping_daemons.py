"""Starts a daemon that stores to a mapping without ever sending a request on its handle."""

import contextlib
import fcntl
import mmap
import os
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from common import CASE_TIMEOUT_SECONDS, IS_CONTROL, PROCESS_CONTEXT, Cluster, find_processes

OLD_CONTENT = b"0" * 100_000
NEW_CONTENT = b"1" * len(OLD_CONTENT)


def signal_first_mount(cluster: Cluster, signal_number: int) -> None:
    for pid, arguments in find_processes(cluster.directory).items():
        if str(cluster.get_mount("austin")) in arguments:
            os.kill(pid, signal_number)


@contextlib.contextmanager
def start_daemon(cluster: Cluster, finish: Callable[[Path], None], prepare: Callable[[], None] = lambda: None) -> Iterator[None]:
    """Enters once the daemon has locked `lock` on the first mount, has stored NEW_CONTENT to `ledger`, and has called `finish` with that mount.
    `prepare` runs before the lock."""
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (other_mount / "ledger").write_bytes(OLD_CONTENT)
    (other_mount / "lock").touch()
    connection, daemon_connection = PROCESS_CONTEXT.Pipe()

    def run_daemon() -> None:
        os.setsid()
        mapping = mmap.mmap(os.open(mount / "ledger", os.O_RDWR), 0)
        assert mapping[:] == OLD_CONTENT
        if os.fork():
            os._exit(0)
        if not IS_CONTROL:
            os.setsid()
        daemon_connection.recv()
        fcntl.lockf(os.open(mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        mapping[:] = NEW_CONTENT
        finish(mount)
        daemon_connection.send(os.getpid())
        time.sleep(CASE_TIMEOUT_SECONDS)

    parent = PROCESS_CONTEXT.Process(target=run_daemon)
    parent.start()
    parent.join()
    prepare()
    connection.send(None)
    pid = connection.recv()
    try:
        yield
    finally:
        os.kill(pid, signal.SIGKILL)
