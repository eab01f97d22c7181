#!/usr/bin/env python3
"""Munich takes a snapshot with a file of austin, which is lost and retired before the data has crossed a slow link.
Right outcome: a read of that file in the snapshot fails with EIO within 10 s, because no site can ever supply the data."""

import os
import time
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, run_case, run_command, wait_until

FILE_BYTES, MAX_READ_SECONDS = 32 * MIB, 10


def check_read(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 4")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "file").write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: (munich / "file").exists() and (munich / "file").stat().st_size == FILE_BYTES, 30)
    run_command(BINARY, "snapshot", "create", "first", munich)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    cluster.run_admin("site retire", "austin")
    start_time = time.monotonic()
    output = run_command("md5sum", munich / ".snapshot/first/file", timeout=120, check=False).stdout
    read_seconds = time.monotonic() - start_time
    return Result("Input/output error" in output and read_seconds < MAX_READ_SECONDS, f"{read_seconds=:.1f}, {output=}")


run_case(check_read)
