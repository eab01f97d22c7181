#!/usr/bin/env python3
"""The disks for chunks are full. A worker thread of one user's program makes an edit that cannot be saved,
and ends. The program keeps the file open. A second user, who never touches that file, runs `mkdir` in a
directory of their own. Control: the worker thread stays alive. Right outcome: the mkdir succeeds within 2 s."""

import threading
import time
from pathlib import Path

from common import IS_CONTROL, Result, run_as_user, run_case
from unsavable_files import OTHER_UID, create_unsavable_file, write_edit

MAX_LATENCY_SECONDS = 2


def write_in_thread(descriptor: int) -> None:
    has_written = threading.Event()

    def run_worker() -> None:
        write_edit(descriptor)
        has_written.set()
        if IS_CONTROL:
            time.sleep(200)

    threading.Thread(target=run_worker).start()
    has_written.wait()


def check_mkdir(work_directory: Path) -> Result:
    austin = create_unsavable_file(work_directory, write_in_thread)
    time.sleep(0.2)
    results = []
    for index in range(3):
        start_time = time.monotonic()
        mkdir = run_as_user(OTHER_UID, "mkdir", f"new-{index}", cwd=austin / "home", check=False, timeout=30)
        results.append((mkdir.returncode, round(time.monotonic() - start_time, 1), mkdir.stdout.strip()))
    is_passed = all(status == 0 and latency < MAX_LATENCY_SECONDS for status, latency, _ in results)
    return Result(is_passed, f"status, seconds and output of each mkdir: {results}")


run_case(check_mkdir, needs_root=True)
