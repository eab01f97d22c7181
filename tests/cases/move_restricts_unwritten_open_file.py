#!/usr/bin/env python3
"""austin opens a file of a private directory for writing, and never writes it. munich moves the file to a public directory.
Control: austin opens it read-only.
Right outcome: the file keeps mode 644."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until


def check_mode(work_directory: Path) -> Result:
    os.umask(0o022)
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "private").mkdir(0o700)
    (munich / "private/report").write_text("finished")
    cluster.sync_sites()
    with (austin / "private/report").open("rb" if IS_CONTROL else "ab"):
        (munich / "private/report").rename(munich / "report")
        assert wait_until((austin / "report").exists, 30)
    cluster.sync_sites()
    mode = (munich / "report").stat().st_mode & 0o777
    return Result(mode == 0o644, f"{mode=:o}")


run_case(check_mode)
