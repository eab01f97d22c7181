#!/usr/bin/env python3
"""The owner runs `chmod 600 a` at one site. Before that arrives, `mv a a.old` runs at another. All sites merge: a.old has mode 600.
munich then writes a new public `a`, and is lost before the data arrives. Another user runs `incomplete recover a` at each
survivor, and reads `a` after `site retire`. Each directory is one pair of sites. Control: the chmod follows the mv by the clock.
Right outcome: the other user, to whom a.old is denied, does not get its content."""

import os
from itertools import permutations
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002
SITES = ["austin", "munich", "bengaluru"][: int(os.environ.get("SITE_COUNT", "3"))]


def check_earlier_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites {len(SITES)} --shards 2 --wan-mbit 5")
    pairs = {f"chmod-{first}-mv-{second}": (first, second) for first, second in permutations(SITES, 2)}
    survivors = [cluster.get_mount(site) for site in SITES if site != "munich"]

    def run_script(site: str, script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=cluster.get_mount(site))

    def is_exposed(*arguments: str | Path) -> bool:
        return "confidential" in run_as_user(OTHER_UID, *arguments, check=False).stdout

    for name in pairs:
        run_script("munich", f"mkdir {name}; echo confidential > {name}/a")
    cluster.sync_sites()
    cluster.run_dev("partition", *SITES[1:])
    for name, (first, second) in pairs.items():
        calls = [(first, f"chmod 600 {name}/a"), (second, f"mv {name}/a {name}/a.old")]
        for site, script in reversed(calls) if IS_CONTROL else calls:
            run_script(site, script)
    cluster.run_dev("heal")
    cluster.sync_sites()
    assert not any(is_exposed("cat", mount / name / "a.old") for mount in survivors for name in pairs)
    run_script("munich", "".join(f"head -c 8M /dev/urandom > {name}/a; " for name in pairs) + "mkdir done")
    assert wait_until(lambda: all((mount / "done").exists() for mount in survivors), 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    recovered = [
        f"{mount.name}/{name}" for mount in survivors for name in pairs
        if is_exposed(BINARY, "incomplete", "recover", mount / name / "a", "--output", "-")
    ]
    cluster.run_admin("site retire", "munich", timeout=120)
    restored = [name for name in pairs if is_exposed("cat", survivors[0] / name / "a")]
    return Result(not recovered and not restored, f"uid {OTHER_UID} gets the content by `incomplete recover` in {recovered}, and after `site retire` in {restored}")


run_case(check_earlier_content, needs_root=True)
