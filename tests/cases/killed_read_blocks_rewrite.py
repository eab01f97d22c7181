#!/usr/bin/env python3
"""munich has written a large file, and is cut off before its data has crossed. A reader at austin waits for that data, and is
killed. After its exit, the user replaces the content with `echo new > f`, which needs no remote data. Control: no reader.
Right outcome: the rewrite takes under 2 s."""

import os
import subprocess
import sys
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until

FILE_BYTES = 40 * MIB
READER = "f=open('f','rb');f.seek(30<<20);f.read()"


def check_rewrite(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "f").write_bytes(os.urandom(FILE_BYTES))
    assert wait_until(lambda: (austin / "f").exists() and (austin / "f").stat().st_size == FILE_BYTES, 30)
    cluster.run_dev("partition", "munich")
    if not IS_CONTROL:
        reader = subprocess.Popen([sys.executable, "-c", READER], cwd=austin)
        time.sleep(2)
        assert reader.poll() is None, "the read did not wait"
        reader.kill()
        reader.wait(20)
    start_time = time.monotonic()
    rewrite = run_command("sh", "-c", "echo new > f; cat f", cwd=austin, timeout=100, check=False)
    duration = time.monotonic() - start_time
    return Result(duration < 2 and rewrite.stdout == "new\n", f"the rewrite took {duration:.1f} s: {rewrite.stdout!r}")


run_case(check_rewrite)
