#!/usr/bin/env python3
"""In a partition, one user at austin overwrites a byte of a file whose data has not arrived, and keeps it open. A
second user, who may not read that file, runs `ls -l` on its directory, and then `mkdir` in a directory of their own.
Control: the second user runs `ls` without -l. Right outcome: the mkdir succeeds within 2 s."""

import os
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

    def edit_file() -> None:
        os.setuid(WRITER_UID)
        os.pwrite(os.open(path, os.O_WRONLY), b"x", 0)
        has_written.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=edit_file).start()
    assert has_written.wait(20)
    run_as_user(OTHER_UID, "ls", "-1" if IS_CONTROL else "-l", austin)
    start_time = time.monotonic()
    mkdir = run_as_user(OTHER_UID, "mkdir", "new", cwd=austin / "home", check=False)
    latency = time.monotonic() - start_time
    return Result(
        mkdir.returncode == 0 and latency < MAX_LATENCY_SECONDS,
        f"mkdir exited with status {mkdir.returncode} after {latency:.1f} s {mkdir.stdout}",
    )


run_case(check_mkdir, needs_root=True)
