#!/usr/bin/env python3
"""The disks for chunks are full. One user has an edit that cannot be saved, and keeps its file open. A
second user, who may not read that file, runs `ls -l` on its directory, and then `mkdir` in a directory of their own.
Control: the second user runs `ls` without -l. Right outcome: the mkdir succeeds within 2 s."""

import time
from pathlib import Path

from common import IS_CONTROL, Result, run_as_user, run_case
from unsavable_files import OTHER_UID, create_unsavable_file

MAX_LATENCY_SECONDS = 2


def check_mkdir(work_directory: Path) -> Result:
    austin = create_unsavable_file(work_directory)
    run_as_user(OTHER_UID, "ls", "-1" if IS_CONTROL else "-l", austin)
    start_time = time.monotonic()
    mkdir = run_as_user(OTHER_UID, "mkdir", "new", cwd=austin / "home", check=False)
    latency = time.monotonic() - start_time
    return Result(
        mkdir.returncode == 0 and latency < MAX_LATENCY_SECONDS,
        f"mkdir exited with status {mkdir.returncode} after {latency:.1f} s {mkdir.stdout}",
    )


run_case(check_mkdir, needs_root=True)
