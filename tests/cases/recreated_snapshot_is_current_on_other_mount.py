#!/usr/bin/env python3
"""A job deletes the snapshot `latest`, takes it again, and then starts a reader on another mount of the site.
Right outcome: `.snapshot/latest` shows the new snapshot at once."""

import os
from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command

ROUND_COUNT = 20


def check_snapshot(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    writer, reader = cluster.get_mount("austin"), cluster.get_mount("austin", 1)
    expected, actual = [str(index) for index in range(ROUND_COUNT)], []
    run_command(BINARY, "snapshot", "create", "latest", writer)
    for content in expected:
        (writer / "file").write_text(content)
        os.listdir(reader / ".snapshot")
        for command in ("delete", "create"):
            run_command(BINARY, "snapshot", command, "latest", writer)
        path = reader / ".snapshot/latest/file"
        actual.append(path.read_text() if path.exists() else None)
    return Result(actual == expected, f"{expected=}, {actual=}")


run_case(check_snapshot)
