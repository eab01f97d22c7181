#!/usr/bin/env python3
"""A job at munich has a log open for appending, and its mount is paused. Another mount of munich saves an append, which a racing
write of austin turns into a conflict copy. A user at austin renames that copy, and a user at munich removes the log, so the
job continues in the copy. Its mount resumes, and it appends. Control: the user at munich renames the copy.
Right outcome: the other mount's saved append is still in some file."""

import os
import signal
from multiprocessing.connection import Connection
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case


def append_on_request(path: Path, connection: Connection) -> None:
    """Runs in its own process, because a child process would block in `close` of a descriptor of the paused mount."""
    with path.open("ab", buffering=0) as log:
        connection.send(None)
        connection.recv()
        log.write(b"job\n")
        os.fsync(log)


def check_appends(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan none")
    austin, munich, other_mount = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    (austin / "log").write_bytes(b"first\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    connection, job_connection = PROCESS_CONTEXT.Pipe()
    job = PROCESS_CONTEXT.Process(target=append_on_request, args=(munich / "log", job_connection))
    job.start()
    connection.recv()
    mount_pids = [pid for pid, arguments in find_processes(cluster.directory).items() if str(munich) in arguments]
    for pid in mount_pids:
        os.kill(pid, signal.SIGSTOP)

    with (other_mount / "log").open("ab") as log:
        log.write(b"saved\n")
    (austin / "log").write_bytes(b"austin\n")
    cluster.run_dev("heal")
    cluster.sync_sites()
    (copy,) = (other_mount if IS_CONTROL else austin).glob("log.conflict-*")
    copy.rename(copy.with_name("log.kept"))
    cluster.sync_sites()
    (other_mount / "log").unlink()

    for pid in mount_pids:
        os.kill(pid, signal.SIGCONT)
    connection.send(None)
    job.join()
    cluster.sync_sites()
    contents = [path.read_bytes() for path in sorted(austin.glob("log*"))]
    return Result(
        job.exitcode == 0 and all(line in b"".join(contents) for line in (b"saved\n", b"job\n")),
        f"the job ended with status {job.exitcode}, and austin's files have {contents}",
    )


run_case(check_appends)
