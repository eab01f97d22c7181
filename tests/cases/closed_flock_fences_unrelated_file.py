#!/usr/bin/env python3
"""The disks for chunks are full. One user has an edit that cannot be saved, and keeps its file open. A second
user, who never touches that file, has a small log open. They run `flock log true`, which releases its lock by close,
and then append to the log. Control: the lock is released by LOCK_UN. Right outcome: all lines are saved."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Result, run_case, run_command
from unsavable_files import OTHER_UID, create_unsavable_file


def check_log(work_directory: Path) -> Result:
    austin = create_unsavable_file(work_directory)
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
