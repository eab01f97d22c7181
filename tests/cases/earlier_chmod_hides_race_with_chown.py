#!/usr/bin/env python3
"""During a partition, munich closes two public directories and saves confidential text in them. Austin, where they are still public and empty,
runs `chmod 775` on both, and then gives one to a colleague and the other to the colleague's group.
Control: austin omits the `chmod`. Right outcome: after the merge, the colleague cannot read the text."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

COLLEAGUE_UID = 1002
PRIVATE_MODES = {"given": 0o700, "regrouped": 0o750}


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = mounts = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in PRIVATE_MODES:
        (austin / name).mkdir(0o755)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for name, mode in PRIVATE_MODES.items():
        if not IS_CONTROL:
            (austin / name).chmod(0o775)
        (munich / name).chmod(mode)
        (munich / name / "notes").write_text("confidential")
    os.chown(austin / "given", COLLEAGUE_UID, -1)
    os.chown(austin / "regrouped", -1, COLLEAGUE_UID)
    cluster.run_dev("heal")
    cluster.sync_sites()
    time.sleep(2)
    cluster.sync_sites()
    exposed_paths = [
        f"{mount.name}/{name}" for mount in mounts for name in PRIVATE_MODES
        if "confidential" in run_as_user(COLLEAGUE_UID, "cat", mount / name / "notes", check=False).stdout
    ]
    return Result(not exposed_paths, f"{exposed_paths=}")


run_case(check_privacy, needs_root=True)
