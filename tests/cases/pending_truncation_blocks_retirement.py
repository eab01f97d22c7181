#!/usr/bin/env python3
"""munich overwrites `table` and `output`, and is lost before their data arrives. One process at austin tries to overwrite the first page
of `table`, opens `output` with O_TRUNC, writes a line, and keeps both open. The operator then runs `site retire`.
Control: the process leaves `table` alone.
Right outcome: `site retire` succeeds, and `output` is readable afterwards."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in "table", "output":
        (munich / name).write_text("old")
    cluster.sync_sites()
    for name in "table", "output":
        (munich / name).write_bytes(os.urandom(16 * MIB))
    (munich / "done").mkdir()
    assert wait_until((austin / "done").exists, 60), "the names did not reach austin"
    cluster.kill_nodes(["munich-0", "munich-1", "munich-2"])
    if os.fork() == 0:
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                os.pwrite(os.open(austin / "table", os.O_RDWR), bytes(4096), 0)
        os.write(os.open(austin / "output", os.O_WRONLY | os.O_TRUNC), b"new\n")
        (work_directory / "written").touch()
        time.sleep(200)
    assert wait_until((work_directory / "written").exists, 60), "the writer did not finish its calls"
    results = [cluster.run_admin("site retire", "munich", "--timeout", 40, timeout=70, check=False)]
    if results[0].returncode != 0:
        results.append(cluster.run_admin("site retire", "munich", "--timeout", 20, timeout=50, check=False))
    content = run_command("head", "-c", 4, austin / "output", check=False, timeout=45)
    is_passed = results[0].returncode == 0 and content.returncode == 0
    return Result(is_passed, f"site retire: {[(each.returncode, each.stdout) for each in results]}; output: {content.stdout!r}")


run_case(check_retirement)
