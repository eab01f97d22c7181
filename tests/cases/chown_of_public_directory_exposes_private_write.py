#!/usr/bin/env python3
"""During a partition, munich closes two public directories, with modes 700 and 750, and then saves confidential text in them.
Austin, where they are still public and empty, gives one to a colleague and the other to the colleague's group.
Control: the directories are private before the partition, so that austin's calls count as openings.
Right outcome: after the merge, the colleague cannot read the text, as for the same race on a file's own access."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

COLLEAGUE_UID = 1002
PRIVATE_MODES = {"given": 0o700, "regrouped": 0o750}


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name, mode in PRIVATE_MODES.items():
        (austin / name).mkdir(mode if IS_CONTROL else 0o755)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    os.chown(austin / "given", COLLEAGUE_UID, -1)
    os.chown(austin / "regrouped", -1, COLLEAGUE_UID)
    for name, mode in PRIVATE_MODES.items():
        if not IS_CONTROL:
            (munich / name).chmod(mode)
        (munich / name / "notes").write_text("confidential")
    cluster.run_dev("heal")
    cluster.sync_sites()
    exposed_paths = [
        f"{mount.name}/{name}" for mount in (austin, munich) for name in PRIVATE_MODES
        if "confidential" in run_as_user(COLLEAGUE_UID, "cat", mount / name / "notes", check=False).stdout
    ]
    return Result(not exposed_paths, f"{exposed_paths=}")


run_case(check_privacy, needs_root=True)
