#!/usr/bin/env python3
"""Root runs `clone SOURCE/. TARGET`, where TARGET has a file of its own and another group. Both directories have mode 755, or 775.
Right outcome: the command copies the file and succeeds. TARGET gets the group of SOURCE, as with `cp -a`, unless that group could then
delete its own file. In that case the command lists TARGET as restricted."""

import json
import os
from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command

SOURCE_GID, TARGET_GID = 2001, 2002


def check_clones(work_directory: Path) -> Result:
    mount, outcomes = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin"), []
    for mode in 0o755, 0o775:
        source, target = mount / f"source-{mode:o}", mount / f"target-{mode:o}"
        for directory, gid in (source, SOURCE_GID), (target, TARGET_GID):
            directory.mkdir()
            (directory / directory.name).touch()
            os.chown(directory, 0, gid)
            directory.chmod(mode)
        clone = run_command(BINARY, "clone", f"{source}/.", target, "--json", check=False)
        restricted_count = len(json.loads(clone.stdout)["restricted"]) if clone.returncode == 0 else None
        outcomes.append((clone.returncode, len(list(target.iterdir())), target.stat().st_gid, restricted_count))
    return Result(outcomes == [(0, 2, SOURCE_GID, 0), (0, 2, TARGET_GID, 1)], f"status, names, gid and restricted paths: {outcomes}")


run_case(check_clones, needs_root=True)
