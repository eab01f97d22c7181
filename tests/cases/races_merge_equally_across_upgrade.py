#!/usr/bin/env python3
"""Sites race on the previous release, in ways for which this release has other merge rules. austin and munich merge all
races before the upgrade, and bengaluru merges the last ones after it. Then all sites race again.
Right outcome: all sites have identical trees, and `fsck` finds no problem."""

import os
from pathlib import Path

from common import BINARY, Cluster, MissingRequirementError, Result, run_case, run_command

PREVIOUS_BINARY = os.environ.get("PANDOFS_PREVIOUS", "")
SITES = "austin", "munich", "bengaluru"
# By site. The files are named after the rule that they test.
FIRST_RACES = "echo a > copy; echo a > saved", "echo m > copy", "echo b > saved"
SECOND_RACES = (
    """mv saved kept; chown 7:7 owner; sed -i.bak s/0/1/ backup; chmod 600 copy; mkdir .union; chmod 700 .union
    cd .moves; mv d f private; rm withdrawn; echo a > private/linked; mv log log.1; echo a > log""",
    """rm saved; chmod 640 owner; echo m >> backup; chmod g+w copy.conflict-*; mkdir -p .union/sub
    cd .moves; mv d e; mv f g; rm private/linked withdrawn; echo m >> log""",
)
UPGRADED_RACES = (
    "chmod 660 copy; mv copy moved; chown 8 owner; mv kept .union; echo a > kept",
    "sed -i.bak s/1/2/ backup",
    "chmod 600 owner; echo b >> backup; echo b > copy",
)


class PreviousCluster(Cluster):
    def __init__(self, work_directory: Path, options: str) -> None:
        self.directory = work_directory / "cluster"
        run_command(PREVIOUS_BINARY, "dev", "up", self.directory, *options.split())


def run_scripts(cluster: Cluster, scripts: tuple[str, ...]) -> list[str]:
    return [run_command("sh", "-ec", script, cwd=cluster.get_mount(site)).stdout for site, script in zip(SITES, scripts)]


def race_on_previous_release(cluster: Cluster) -> None:
    run_scripts(cluster, ("for name in saved owner backup copy; do echo 0 > $name; done",))
    run_scripts(cluster, ("mkdir -p .moves/d; cd .moves; mkdir -m 700 private; echo 0 | tee f private/linked private/log",))
    run_scripts(cluster, ("cd .moves; ln private/linked withdrawn; ln private/log log",))
    run_command(PREVIOUS_BINARY, "sync", "--cluster", cluster.directory)
    for scripts in FIRST_RACES, SECOND_RACES:
        run_command(PREVIOUS_BINARY, "dev", "partition", cluster.directory, *SITES)
        run_scripts(cluster, scripts)
        isolated_sites = ["bengaluru"] if scripts is SECOND_RACES else []
        run_command(PREVIOUS_BINARY, "dev", "partition" if isolated_sites else "heal", cluster.directory, *isolated_sites)
        connected_sites = [site for site in SITES if site not in isolated_sites]
        for origin in connected_sites:
            for target in set(connected_sites) - {origin}:
                run_command(PREVIOUS_BINARY, "sync", cluster.get_mount(origin), "--to", target)


def check_trees(work_directory: Path) -> Result:
    if not os.access(PREVIOUS_BINARY, os.X_OK):
        raise MissingRequirementError("PANDOFS_PREVIOUS does not name the binary of an earlier release")
    cluster = PreviousCluster(work_directory, "--sites 3 --shards 2")
    try:
        race_on_previous_release(cluster)
        run_command("sh", "-ec", "echo later > saved", cwd=cluster.get_mount("bengaluru"))
    finally:
        run_command(PREVIOUS_BINARY, "dev", "down", cluster.directory)
    upgraded = Cluster(work_directory, "")
    summaries = []
    for scripts in (), UPGRADED_RACES:
        upgraded.run_dev("partition", *SITES)
        run_scripts(upgraded, scripts)
        upgraded.run_dev("heal")
        upgraded.sync_sites()
        trees = run_scripts(upgraded, ("stat -c '%n %u:%g %a %h' * .union .moves/* .moves/private/*; grep . *",) * len(SITES))
        check = run_command(BINARY, "fsck", "--cluster", upgraded.directory, check=False)
        if len(set(trees)) > 1 or check.returncode != 0:
            return Result(False, f"{trees=}; fsck: {check.stdout}")
        summaries.append(trees[0])
    return Result(True, "; then ".join(summaries))


run_case(check_trees, needs_root=True)
