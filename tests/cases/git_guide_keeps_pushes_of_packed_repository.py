#!/usr/bin/env python3
"""A bare repository with packed branches gets the settings and the unpacking commands of "Use git" in docs/user-guide.md. During a
partition both sites push to main, austin pushes a new branch and runs `git gc`, and munich deletes another branch.
Control: the repository is not unpacked and gets no setting, and nobody runs `git gc` or deletes a branch.
Right outcome: after the merge, every pushed commit is reachable from a branch."""

import re
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

USER_GUIDE = Path(__file__).resolve().parents[2] / "docs" / "user-guide.md"


def run_git(directory: Path, *arguments: str | Path) -> str:
    options = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    return run_command("git", *options, *arguments, cwd=directory).stdout.strip()


def check_pushes(work_directory: Path) -> Result:
    cluster, clone = Cluster(work_directory, "--sites 2 --shards 2"), work_directory / "clone"
    austin, munich = (cluster.get_mount(site) / "server.git" for site in ("austin", "munich"))
    run_git(work_directory, "init", "--initial-branch=main", clone)
    run_git(clone, "commit", "--allow-empty", "--message=base")
    run_git(clone, "branch", "team/obsolete")
    run_git(work_directory, "clone", "--bare", clone, austin)
    if not IS_CONTROL:
        pattern = r"^    git config .*?$|^    git for-each-ref .*?^$"
        for commands in re.findall(pattern, USER_GUIDE.read_text(), re.MULTILINE | re.DOTALL):
            run_command("bash", "-ec", commands, cwd=austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    tips = {}
    for name, server, branch in ("first", austin, "main"), ("second", munich, "main"), ("third", austin, "new"):
        run_git(clone, "checkout", "-b", name, "main")
        run_git(clone, "commit", "--allow-empty", f"--message={name}")
        run_git(clone, "push", server, f"HEAD:refs/heads/{branch}")
        tips[name] = run_git(clone, "rev-parse", "HEAD")
    if not IS_CONTROL:
        run_git(austin, "gc")
        run_git(clone, "push", munich, "--delete", "team/obsolete")
    cluster.run_dev("heal")
    cluster.sync_sites()
    reachable_commits = run_git(munich, "rev-list", "--branches").split()
    lost_names = [name for name, tip in tips.items() if tip not in reachable_commits]
    return Result(not lost_names, f"unreachable_pushes={lost_names}")


run_case(check_pushes, commands=["git"])
