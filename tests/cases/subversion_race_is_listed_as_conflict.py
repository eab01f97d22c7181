#!/usr/bin/env python3
"""During a partition, austin commits twice to one Subversion repository, and munich once in between.

By docs/semantics.md, the two revisions 1 clash: `conflicts list` names the one that the repository does not show, and its bytes remain."""

import json
from pathlib import Path

from common import Cluster, Result, run_case, run_command


def check_commits(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    run_command("svnadmin", "create", cluster.get_mount("austin") / "repository")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    names = []
    for index, site in enumerate(["austin", "munich", "austin"]):
        names.append(f"{index}-{site}")
        run_command("svn", "mkdir", "--message", "add", (cluster.get_mount(site) / "repository" / names[-1]).as_uri())
    cluster.run_dev("heal")
    cluster.sync_sites()
    conflicts = json.loads(cluster.run_admin("conflicts list", "--site", "austin", "--json").stdout)
    clashes = [conflict["path"] for conflict in conflicts if "db/revs/0/1.conflict-" in conflict["path"]]
    revisions = b"".join(path.read_bytes() for path in (cluster.get_mount("austin") / "repository/db/revs/0").iterdir())
    missing_names = [name for name in names if name.encode() not in revisions]
    return Result(len(clashes) == 1 and not missing_names, f"{clashes=}, {missing_names=}")


run_case(check_commits, commands=["svn", "svnadmin"])
