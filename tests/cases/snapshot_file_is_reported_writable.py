#!/usr/bin/env python3
"""Root calls `access` on a file and a directory in a snapshot, and on a live file by a path through that snapshot. Control: the live tree.
Right outcome: as on a read-only local disk, only the live file is writable, and all are readable."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_answers(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    (mount / "directory").mkdir()
    (mount / "file").write_text("text")
    run_command(BINARY, "snapshot", "create", "old", mount)
    paths = [mount / ("" if IS_CONTROL else ".snapshot/old") / name for name in ("file", "directory")] + [mount / ".snapshot/old/../../file"]
    answers = [(os.access(path, os.R_OK), os.access(path, os.W_OK)) for path in paths]
    return Result(answers == [(True, IS_CONTROL), (True, IS_CONTROL), (True, True)], f"{answers=}")


run_case(check_answers, needs_root=True)
