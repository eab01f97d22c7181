#!/usr/bin/env python3
"""During a partition, root makes a private directory `d` at each of two sites, and gives austin's to a user.
Control: root gives both to that user.
Right outcome: after the merge, the user can list one of the directories."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

OWNER_UID = 1001


def check_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = (cluster.get_mount(site) / "d" for site in ("austin", "munich"))
    cluster.run_dev("partition", "munich")
    for path in austin, munich:
        path.mkdir(0o700)
        if path == austin or IS_CONTROL:
            os.chown(path, OWNER_UID, -1)
    cluster.run_dev("heal")
    cluster.sync_sites()
    names = [path.name for path in austin.parent.iterdir() if run_as_user(OWNER_UID, "ls", path, check=False).returncode == 0]
    return Result(bool(names), f"`d` belongs to uid {austin.stat().st_uid}; uid {OWNER_UID} can list {names}")


run_case(check_access, needs_root=True)
