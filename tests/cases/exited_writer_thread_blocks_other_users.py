#!/usr/bin/env python3
"""In a partition, a worker thread of one user's program at austin overwrites a byte of a file whose data has not
arrived, and ends. The program keeps the file open. A second user, who never touches that file, runs `mkdir` in a
directory of their own. Control: the worker thread stays alive. Right outcome: the mkdir succeeds within 2 s."""

import os
import threading
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_as_user, run_case, wait_until

WRITER_UID = 1000
OTHER_UID = 1001
FILE_BYTES = 32 * MIB
MAX_LATENCY_SECONDS = 2


def check_mkdir(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    path = austin / "database"
    run_as_user(OTHER_UID, "mkdir", austin / "home")
    run_as_user(WRITER_UID, "sh", "-c", f"umask 077; head -c {FILE_BYTES} /dev/urandom >database", cwd=munich)
    assert wait_until(lambda: path.exists() and path.stat().st_size == FILE_BYTES, 20)
    cluster.run_dev("partition", "munich")
    has_written = PROCESS_CONTEXT.Event()

    def write_byte(descriptor: int) -> None:
        os.pwrite(descriptor, b"x", 0)
        has_written.set()
        if IS_CONTROL:
            time.sleep(200)

    def edit_file() -> None:
        os.setuid(WRITER_UID)
        threading.Thread(target=write_byte, args=(os.open(path, os.O_WRONLY),)).start()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=edit_file).start()
    assert has_written.wait(20)
    time.sleep(0.2)
    results = []
    for index in range(3):
        start_time = time.monotonic()
        mkdir = run_as_user(OTHER_UID, "mkdir", f"new-{index}", cwd=austin / "home", check=False, timeout=30)
        results.append((mkdir.returncode, round(time.monotonic() - start_time, 1), mkdir.stdout.strip()))
    is_passed = all(status == 0 and latency < MAX_LATENCY_SECONDS for status, latency, _ in results)
    return Result(is_passed, f"status, seconds and output of each mkdir: {results}")


run_case(check_mkdir, needs_root=True)
