#!/usr/bin/env python3
"""munich has written a large file, whose data is still crossing a slow link. A process at austin writes at its end through a
cached handle, waits for that data, and is killed. After its exit, the user replaces the content with `echo new > f`, which needs
no remote data. Control: no killed writer.
Right outcome: the rewrite takes under 2 s."""

import os
import subprocess
import sys
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until

FILE_BYTES = 40 * MIB
WRITER = "f = open('f', 'r+b', 0); f.seek(0, 2); f.write(b'line')"


def check_rewrite(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "f").write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: (austin / "f").exists() and (austin / "f").stat().st_size == FILE_BYTES, 30)
    if not IS_CONTROL:
        writer = subprocess.Popen([sys.executable, "-c", WRITER], cwd=austin)
        time.sleep(2)
        assert writer.poll() is None, "the write did not wait"
        writer.kill()
        writer.wait(20)
    start_time = time.monotonic()
    rewrite = run_command("sh", "-c", "echo new > f; cat f", cwd=austin, timeout=100, check=False)
    duration = time.monotonic() - start_time
    return Result(duration < 2 and rewrite.stdout == "new\n", f"the rewrite took {duration:.1f} s: {rewrite.stdout!r}")


run_case(check_rewrite)
