"""Starts a daemon that stores to a mapping without ever sending a request on its handle."""

import contextlib
import fcntl
import mmap
import os
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from common import CASE_TIMEOUT_SECONDS, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, wait_until

OLD_CONTENT = b"0" * 100_000
NEW_CONTENT = b"1" * len(OLD_CONTENT)


def signal_first_mount(cluster: Cluster, signal_number: int) -> None:
    for pid, arguments in find_processes(cluster.directory).items():
        if str(cluster.get_mount("austin")) in arguments:
            os.kill(pid, signal_number)


@contextlib.contextmanager
def start_daemon(cluster: Cluster, finish: Callable[[Path], None], prepare: Callable[[], None] = lambda: None, uid: int | None = None) -> Iterator[None]:
    """Enters once the daemon has locked `lock` on the first mount, has stored NEW_CONTENT to `ledger`, and has called `finish` with that mount.
    `prepare` runs before the lock. The daemon changes to `uid`."""
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (other_mount / "ledger").write_bytes(OLD_CONTENT)
    (other_mount / "lock").touch()
    (other_mount / "lock").chmod(0o666)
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
        if uid is not None:
            os.setuid(uid)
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


def check_ledger_after_loss(work_directory: Path, uid: int | None = None) -> Result:
    """Pauses the mount of the daemon until another mount has the lock."""
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    other_mount = cluster.get_mount("austin", 1)
    with start_daemon(cluster, lambda _: None, uid=uid), (other_mount / "lock").open("r+") as lock:
        signal_first_mount(cluster, signal.SIGSTOP)
        fcntl.lockf(lock, fcntl.LOCK_EX)
        content = (other_mount / "ledger").read_bytes()
        signal_first_mount(cluster, signal.SIGCONT)

        def has_stores() -> bool:
            return any(path.read_bytes() == NEW_CONTENT for path in other_mount.glob("ledger*"))

        is_saved, is_unchanged = wait_until(has_stores, 60), (other_mount / "ledger").read_bytes() == content
    return Result(is_saved and is_unchanged, f"{is_saved=}, {is_unchanged=}, was_old={content == OLD_CONTENT}")
