#!/usr/bin/env python3
"""During a partition, one user makes a private directory `d` at each of two sites, and root gives austin's to another user.
Control: no `chown`.
Right outcome: after the merge, at least one of the two users can list `d`."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

CREATOR_UID, NEW_OWNER_UID = 1001, 1002


def check_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = (cluster.get_mount(site) / "d" for site in ("austin", "munich"))
    cluster.run_dev("partition", "munich")
    run_as_user(CREATOR_UID, "mkdir", "-m", "700", austin, munich)
    if not IS_CONTROL:
        os.chown(austin, NEW_OWNER_UID, -1)
    cluster.run_dev("heal")
    cluster.sync_sites()
    uids = [uid for uid in (CREATOR_UID, NEW_OWNER_UID) if run_as_user(uid, "ls", austin, check=False).returncode == 0]
    return Result(bool(uids), f"`d` belongs to uid {austin.stat().st_uid}, and can be listed by {uids=}")


run_case(check_access, needs_root=True)
