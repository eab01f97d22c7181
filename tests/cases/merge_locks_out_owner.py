#!/usr/bin/env python3
"""In a partition, alice makes the team directory `out` at austin, after bob has made a private `out` at munich. Both have an equal
Makefile. Root runs `conflicts resolve --merge --all`. Control: bob's directory has mode 755.
Right outcome: alice can still read her Makefile and her result somewhere."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

ALICE_UID, BOB_UID, TEAM_GID = 1001, 1002, 500


def check_merge(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cluster.run_dev("partition", "austin")
    script = f"out; chgrp {TEAM_GID} out; echo rules > out/Makefile"
    run_as_user(BOB_UID, "sh", "-ec", f"mkdir -m {755 if IS_CONTROL else 700} {script}", groups=[TEAM_GID], cwd=munich)
    run_as_user(ALICE_UID, "sh", "-ec", f"mkdir -m 775 {script}; echo result > out/result", groups=[TEAM_GID], cwd=austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    merge = run_command(BINARY, "conflicts", "resolve", ".", "--merge", "--all", cwd=austin, check=False)
    content = run_as_user(ALICE_UID, "sh", "-c", "cat out*/*", groups=[TEAM_GID], cwd=austin, check=False).stdout
    return Result({"rules", "result"} <= set(content.split()), f"status={merge.returncode}; alice reads {content!r}")


run_case(check_merge, needs_root=True)
