#!/usr/bin/env python3
"""Two mounts of austin keep a log open, and munich overwrites it. A third opens the new version. It and the first then save
in turn 40 times, before the second appends. Control: 10 times. Right outcome: one version has the appends of the first two."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

ROUND_COUNT = 10 if IS_CONTROL else 40


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 3")

    def open_log(index: int) -> int:
        return os.open(cluster.get_mount("austin", index) / "log", os.O_WRONLY | os.O_APPEND | os.O_SYNC)

    (cluster.get_mount("austin") / "log").write_bytes(b"old")
    first, second = open_log(0), open_log(1)
    cluster.sync_sites()
    (cluster.get_mount("munich") / "log").write_bytes(b"new")
    cluster.sync_sites()
    third = open_log(2)
    for _ in range(ROUND_COUNT):
        os.write(first, b"1")
        os.write(third, b"3")
    os.write(second, b"2")
    cluster.sync_sites()
    contents = sorted(path.read_bytes() for path in cluster.get_mount("munich").iterdir())
    return Result(contents == [b"new" + b"3" * ROUND_COUNT, b"old" + b"1" * ROUND_COUNT + b"2"], f"{contents=}")


run_case(check_versions)
