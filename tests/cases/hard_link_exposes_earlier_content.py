#!/usr/bin/env python3
"""A user keeps two confidential files of mode 644 in directories of mode 700. At munich, the user overwrites one with public
content, and publishes it by `ln` into a public directory. The other has a second link in a private backup directory: the user
removes the first link, opens its directory, writes a public file under that name, and overwrites the backup. munich is lost before
the new data reaches austin. Another user at austin runs `incomplete recover` on both, and reads both after `site retire`.
Control: the first is published by `mv`, and the backup is a copy.
Right outcome: the other user, who could never read the confidential content, does not get it."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002
PATHS = ["published/report", "release/notes"]


def check_earlier_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    public = work_directory / "public"
    public.write_bytes(os.urandom(16 * MIB))

    def run_script(script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=munich)

    def is_exposed(*arguments: str | Path) -> bool:
        return "confidential" in run_as_user(OTHER_UID, *arguments, check=False).stdout

    run_script("mkdir published; mkdir -m 700 private release backup")
    run_script("echo confidential 1 > private/report; echo confidential 2 > release/notes")
    run_script(f"{'cp' if IS_CONTROL else 'ln'} release/notes backup/notes")
    cluster.sync_sites()
    assert not any(is_exposed("cat", austin / path) for path in ("private/report", "release/notes", "backup/notes"))
    run_script(f"cp {public} private/report; {'mv' if IS_CONTROL else 'ln'} private/report published/report")
    run_script(f"rm release/notes; chmod 755 release; cp {public} release/notes; echo obsolete > backup/notes; mkdir done")
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    recovered = [path for path in PATHS if is_exposed(BINARY, "incomplete", "recover", austin / path, "--output", "-")]
    cluster.run_admin("site retire", "munich", timeout=120)
    restored = [path for path in PATHS if is_exposed("cat", austin / path)]
    return Result(
        not recovered and not restored,
        f"uid {OTHER_UID} gets confidential content by `incomplete recover` of {recovered}, and after `site retire` in {restored}",
    )


run_case(check_earlier_content, needs_root=True)
