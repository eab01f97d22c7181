#!/usr/bin/env python3
"""munich is closed, and `site retire munich` succeeds. Its replacement haifa is then imported, and needs over 30 s for the
file data. Control: munich is not retired.
Right outcome: `status` does not call the finished retirement unfinished, and does not ask to repeat it."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case


def check_status(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    (cluster.get_mount("munich") / "note").write_text("note")
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_admin("site retire", "munich")
    for index in range(10):
        (cluster.get_mount("austin") / f"file-{index}").write_bytes(os.urandom(4 * MIB))
    cluster.run_dev("site add", "haifa")
    time.sleep(5)
    status = cluster.get_status()
    problems = [f"{problem['description']}: {problem['action']}" for problem in status["problems"]]
    return Result(not any("site retire" in problem for problem in problems), f"verdict={status['verdict']}; problems={problems}")


run_case(check_status)
