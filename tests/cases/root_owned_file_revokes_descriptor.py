#!/usr/bin/env python3
"""A user on a mount with --squash-root has a log of root, of mode 0666, open. Root rotates it on a trusted mount:
`mv`, and `chmod 644`. The user writes on. A second user runs `ls -l` and `mkdir` on the squashed mount.
Control: the log belongs to a third user. Right outcome: the descriptor keeps its rights, and the mkdir succeeds."""

import contextlib
import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_as_user, run_case

WRITER_UID = 1000
OTHER_UID = 1001
OWNER_UID = 1002 if IS_CONTROL else 0
CONTENT = b"last line\n"


def check_descriptor(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    trusted, squashed = cluster.get_mount("austin"), work_directory / "squashed"
    squashed.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", "mount.log", squashed)
    (trusted / "log").touch()
    (trusted / "log").chmod(0o666)
    os.chown(trusted / "log", OWNER_UID, OWNER_UID)
    barrier = PROCESS_CONTEXT.Barrier(2, timeout=30)

    def write_log() -> None:
        os.setgroups([])
        os.setgid(WRITER_UID)
        os.setuid(WRITER_UID)
        descriptor = os.open(squashed / "log", os.O_WRONLY | os.O_APPEND)
        barrier.wait()
        barrier.wait()
        os.write(descriptor, CONTENT)
        barrier.wait()
        barrier.wait()
        with contextlib.suppress(PermissionError):
            os.close(descriptor)

    writer = PROCESS_CONTEXT.Process(target=write_log)
    writer.start()
    barrier.wait()
    (trusted / "log").rename(trusted / "log.1").chmod(0o644)
    barrier.wait()
    barrier.wait()
    run_as_user(OTHER_UID, "ls", "-l", squashed)
    mkdir = run_as_user(OTHER_UID, "mkdir", "new", cwd=squashed, check=False)
    barrier.wait()
    writer.join()
    content = (trusted / "log.1").read_bytes()
    return Result(
        content == CONTENT and mkdir.returncode == 0,
        f"content={content!r}; the other user's mkdir exited with status {mkdir.returncode} {mkdir.stdout}",
    )


run_case(check_descriptor, needs_root=True)
