#!/usr/bin/env python3
"""At munich, a user withdraws two files that were readable by mistake: `mv a private/` (mode 700), and `mv b b.old; chmod 600 b.old`.
The user then writes new public files `a` and `b`. austin merges all calls, and munich is lost before the new data arrives. Another
user at austin runs `incomplete recover` on both, and reads both after `site retire`.
Control: `chmod 600` precedes each `mv`.
Right outcome: the other user, to whom the old files are denied, does not get their content: no later restriction is undone."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002
PATHS = ["a", "b"]


def check_earlier_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    public = work_directory / "public"
    public.write_bytes(os.urandom(16 * MIB))

    def run_script(script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=munich)

    def is_exposed(*arguments: str | Path) -> bool:
        return "confidential" in run_as_user(OTHER_UID, *arguments, check=False).stdout

    run_script("mkdir -m 700 private; echo confidential 1 > a; echo confidential 2 > b")
    cluster.sync_sites()
    if IS_CONTROL:
        run_script("chmod 600 a b")
    run_script("mv a private/; mv b b.old; chmod 600 b.old")
    cluster.sync_sites()
    assert not any(is_exposed("cat", austin / path) for path in ("private/a", "b.old"))
    run_script(f"cp {public} a; cp {public} b; mkdir done")
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    recovered = [path for path in PATHS if is_exposed(BINARY, "incomplete", "recover", austin / path, "--output", "-")]
    cluster.run_admin("site retire", "munich", timeout=120)
    restored = [path for path in PATHS if is_exposed("cat", austin / path)]
    return Result(
        not recovered and not restored,
        f"uid {OTHER_UID} gets withdrawn content by `incomplete recover` of {recovered}, and after `site retire` in {restored}",
    )


run_case(check_earlier_content, needs_root=True)
