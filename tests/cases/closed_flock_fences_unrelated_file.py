#!/usr/bin/env python3
"""In a partition, one user at austin overwrites a byte of a file whose data has not arrived, and keeps it open. A second
user, who never touches that file, has a local log open. They run `flock log true`, which releases its lock by close,
and then append to the log. Control: the lock is released by LOCK_UN. Right outcome: all lines are saved."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_as_user, run_case, run_command, wait_until

WRITER_UID = 1000
OTHER_UID = 1001
FILE_BYTES = 32 * MIB


def check_log(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    path = austin / "database"
    run_as_user(OTHER_UID, "mkdir", austin / "home")
    run_as_user(WRITER_UID, "sh", "-c", f"umask 077; head -c {FILE_BYTES} /dev/urandom >database", cwd=munich)
    assert wait_until(lambda: path.exists() and path.stat().st_size == FILE_BYTES, 20)
    cluster.run_dev("partition", "munich")
    has_written = PROCESS_CONTEXT.Event()

    def edit_file() -> None:
        os.setuid(WRITER_UID)
        os.pwrite(os.open(path, os.O_WRONLY), b"x", 0)
        has_written.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=edit_file).start()
    assert has_written.wait(20)
    os.setuid(OTHER_UID)
    log_path = austin / "home" / "log"
    descriptor = os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    command = "exec 3<log; flock 3; flock -u 3" if IS_CONTROL else "flock log true"
    run_command("sh", "-c", command, cwd=log_path.parent)
    written_count, failure = 0, None
    try:
        for _ in range(40):
            os.write(descriptor, b"line\n")
            written_count += 1
            time.sleep(0.5)
        os.close(descriptor)
    except OSError as error:
        failure = error
    saved_count = len(log_path.read_bytes().splitlines())
    return Result(failure is None and saved_count == 40, f"{written_count=} {saved_count=} {failure=}")


run_case(check_log, commands=["flock"], needs_root=True)
