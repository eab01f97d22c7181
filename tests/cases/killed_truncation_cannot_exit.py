#!/usr/bin/env python3
"""munich has written a large file, whose data is still crossing a slow link. `truncate -s 39M` at austin waits for that data, and
gets SIGKILL. Control: the process waits in a partial write and `fsync` instead.
Right outcome: the process exits within the documented 15 s, plus a margin."""

import os
import subprocess
import sys
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until

FILE_BYTES = 40 * MIB
CONTROL_SCRIPT = "import os; f = os.open('f', os.O_WRONLY); os.pwrite(f, b'x', 30 << 20); os.fsync(f)"


def check_exit(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "f").write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: (austin / "f").exists() and (austin / "f").stat().st_size == FILE_BYTES, 30)
    command = [sys.executable, "-c", CONTROL_SCRIPT] if IS_CONTROL else ["truncate", "-s", "39M", "f"]
    process = subprocess.Popen(command, cwd=austin)
    time.sleep(2)
    assert process.poll() is None, "the call did not wait"
    process.kill()
    start_time = time.monotonic()
    process.wait(150)
    duration = time.monotonic() - start_time
    return Result(duration < 20, f"the process exited {duration:.1f} s after SIGKILL")


run_case(check_exit)
