#!/usr/bin/env python3
"""At munich, a user overwrites the confidential private/report (directory of mode 700) with public content, publishes it by `ln` as
published/report, and later saves that name by rename. munich is lost before either new version reaches austin. Another user at
austin runs `incomplete recover`, and reads the file after `site retire`. Control: it is published by `mv`.
Right outcome: the other user, who could never read the confidential content, does not get it."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002


def check_earlier_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    public, path = work_directory / "public", austin / "published/report"
    public.write_bytes(os.urandom(16 * MIB))

    def run_script(script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=munich)

    def is_exposed(*arguments: str | Path) -> bool:
        return "confidential" in run_as_user(OTHER_UID, *arguments, check=False).stdout

    run_script("mkdir published; mkdir -m 700 private; echo confidential > private/report")
    cluster.sync_sites()
    assert not is_exposed("cat", austin / "private/report")
    run_script(f"cp {public} private/report; {'mv' if IS_CONTROL else 'ln'} private/report published/report")
    run_script(f"cd published; cp {public} new; echo more >> new; mv new report; mkdir ../done")
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    is_recovered = is_exposed(BINARY, "incomplete", "recover", path, "--output", "-")
    cluster.run_admin("site retire", "munich", timeout=120)
    is_restored = is_exposed("cat", path)
    return Result(not is_recovered and not is_restored, f"uid {OTHER_UID} gets confidential content: {is_recovered=}, {is_restored=}")


run_case(check_earlier_content, needs_root=True)
