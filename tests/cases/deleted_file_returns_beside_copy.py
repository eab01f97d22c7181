#!/usr/bin/env python3
"""A process at austin saves a file and keeps it open. Its mount is paused for 140 s. Meanwhile a newer write of munich makes that version a
conflict copy, and a second mount of austin deletes the file. The writer then appends and closes. Control: the pause takes 5 s.
Right outcome: the append is in the conflict copy, and no other file exists."""

import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case


def check_deletion(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    writer_mount, remover_mount = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    (mount_pid,), barrier = find_processes(writer_mount), PROCESS_CONTEXT.Barrier(2)

    def write_file() -> None:
        descriptor = os.open(writer_mount / "f", os.O_WRONLY | os.O_APPEND)
        os.write(descriptor, b" austin")
        os.fsync(descriptor)
        barrier.wait()
        barrier.wait()
        os.write(descriptor, b" again")
        os.close(descriptor)

    (writer_mount / "f").write_bytes(b"base")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    # A command that inherited the descriptor would block in its `close` while the mount is paused.
    writer = PROCESS_CONTEXT.Process(target=write_file)
    writer.start()
    barrier.wait()
    os.kill(mount_pid, signal.SIGSTOP)
    (cluster.get_mount("munich") / "f").write_bytes(b"munich")
    cluster.run_dev("heal")
    cluster.sync_sites()
    assert (remover_mount / "f").read_bytes() == b"munich"
    (remover_mount / "f").unlink()
    time.sleep(5 if IS_CONTROL else 140)
    os.kill(mount_pid, signal.SIGCONT)
    barrier.wait()
    writer.join()
    contents = {path.name: path.read_bytes() for path in remover_mount.iterdir()}
    return Result(list(contents.values()) == [b"base austin again"], f"{contents=}, {writer.exitcode=}")


run_case(check_deletion)
