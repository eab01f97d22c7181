#!/usr/bin/env python3
"""On a mount with --squash-root, a root process with a supplementary group reads a file of that group. Another one,
without the group, then tries it. Control: only the second process runs. Right outcome: it is denied."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

GROUP_ID = 2000


def check_groups(work_directory: Path) -> Result:
    cluster, squashed = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "squashed"
    squashed.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", "mount.log", squashed)
    path = cluster.get_mount("austin") / "file"
    path.write_text("for the group")
    os.chown(path, 1000, GROUP_ID)
    path.chmod(0o640)
    if not IS_CONTROL:
        run_as_user(0, "cat", squashed / "file", groups=[GROUP_ID])
    reader = run_as_user(0, "cat", squashed / "file", check=False)
    return Result("Permission denied" in reader.stdout, f"without the group: {reader.stdout}")


run_case(check_groups, needs_root=True)
