#!/usr/bin/env python3
"""The cluster file of a local cluster loses its setting for scheduled snapshots, as in a deployed one. A user then deletes a file.
Right outcome: `dev up` alone takes no snapshot, the default does, and the user gets the file back with `cp`."""

import json
import re
from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case, run_command, wait_until


def check_schedule(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount, cluster_file = cluster.get_mount("austin"), cluster.directory / "cluster.toml"

    def list_snapshots() -> list[dict[str, str]]:
        return list(json.loads(run_command(BINARY, "snapshot", "list", mount, "--json").stdout))

    run_as_user(1000, "sh", "-c", "mkdir home && echo content > home/f", cwd=mount)
    if wait_until(lambda: bool(list_snapshots()), 2):
        return Result(False, "`dev up` has taken a snapshot")
    cluster.run_dev("down")
    cluster_file.write_text(re.sub(r"scheduled_snapshots = false\n", "", cluster_file.read_text()))
    cluster.run_dev("up")
    if not wait_until(lambda: bool(list_snapshots()), 60):
        return Result(False, "no snapshot within 60 s")
    snapshot = list_snapshots()[0]
    run_as_user(1000, "sh", "-c", f"rm f && cp .snapshot/{snapshot['name']}/f .", cwd=mount / "home")
    content = (mount / "home/f").read_text()
    return Result((snapshot["kind"], content) == ("scheduled", "content\n"), f"{snapshot=}, {content=}")


run_case(check_schedule, needs_root=True)
