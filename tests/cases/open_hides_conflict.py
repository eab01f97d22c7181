#!/usr/bin/env python3
"""Two sites write `data` in a partition. A program opens the conflict copy with `O_RDWR` and closes it without a write, as
SQLite does for a query. The owner then runs `chmod 600 data`.

Control: `O_RDONLY`. Right outcome: `conflicts list` still shows the copy, and the copy follows the `chmod`, because no call
has changed it."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_conflict_copy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "data").write_text("base")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    (austin / "data").write_text("austin")
    (munich / "data").write_text("munich")
    cluster.run_dev("heal")
    cluster.sync_sites()
    (copy,) = austin.glob("data.conflict-*")
    os.close(os.open(copy, os.O_RDONLY if IS_CONTROL else os.O_RDWR))
    (austin / "data").chmod(0o600)
    cluster.sync_sites()
    is_listed = copy.name in run_command(BINARY, "conflicts", "list", munich).stdout
    mode = (munich / copy.name).stat().st_mode & 0o7777
    resolution = run_command(BINARY, "conflicts", "resolve", copy, "--keep", "this", check=False)
    summary = f"is_listed={is_listed} copy_mode={mode:o} resolve_status={resolution.returncode}"
    return Result(is_listed and mode == 0o600 and resolution.returncode == 0, summary)


run_case(check_conflict_copy)
