#!/usr/bin/env python3
"""Two files are at both sites. A job at munich has truncated one and recreated the other, and only that has reached austin when
munich is lost. Control: the job has not started.
Right outcome: the earlier content of both, which austin holds, is in some file after the retirement."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, wait_until


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    expected = {name: os.urandom(100_000) for name in ("truncated", "recreated")}
    for name, content in expected.items():
        (munich / name).write_bytes(content)
    cluster.sync_sites()
    if not IS_CONTROL:
        (munich / "truncated").write_text("header\n")
        (munich / "recreated").unlink()
        (munich / "recreated").touch()
    (munich / "marker").touch()
    assert wait_until((austin / "marker").exists, 30), "the marker did not reach austin"
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    output = cluster.run_admin("site retire", "munich").stdout
    contents = [path.read_bytes() for path in austin.rglob("*") if path.is_file()]
    missing = [name for name, content in expected.items() if content not in contents]
    return Result(not missing, f"missing: {missing}; site retire printed: {output}")


run_case(check_retirement)
