#!/usr/bin/env python3
"""During a partition, each of two sites pushes its own branch to one bare repository and runs `git gc`.

By docs/user-guide.md, one branch is then only in a conflict copy of `packed-refs`, and the commands there restore it."""

import re
from pathlib import Path

from common import Cluster, Result, run_case, run_command

SITES = ["austin", "munich"]
MANUAL = Path(__file__).resolve().parents[2] / "docs" / "user-guide.md"


def list_branches(repository: Path) -> list[str]:
    return run_command("git", "-C", repository, "branch", "--format=%(subject)").stdout.split()


def check_branches(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    repositories = [cluster.get_mount(site) / "rtl.git" for site in SITES]
    run_command("git", "init", "--bare", "--shared", repositories[0])
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for site, repository in zip(SITES, repositories, strict=True):
        clone = work_directory / site
        run_command("git", "init", clone)
        identity = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
        run_command("git", "-C", clone, *identity, "commit", "--allow-empty", "--message", site)
        run_command("git", "-C", clone, "push", repository, f"HEAD:refs/heads/{site}")
        run_command("git", "-C", repository, "gc")
    cluster.run_dev("heal")
    cluster.sync_sites()
    merged_branches = list_branches(repositories[0])
    [recipe] = re.findall(r"^    cat packed-refs\.conflict.*?^$", MANUAL.read_text(), re.MULTILINE | re.DOTALL)
    run_command("bash", "-ec", recipe, cwd=repositories[0])
    restored_branches = sorted(list_branches(repositories[0]))
    run_command("git", "-C", repositories[0], "fsck", "--connectivity-only")
    return Result(merged_branches == ["munich"] and restored_branches == SITES, f"{merged_branches=}, {restored_branches=}")


run_case(check_branches, commands=["git"])
