#!/usr/bin/env python3
"""munich runs `mv a a.old`. At austin, the owner moves that file into a directory of mode 700, and deletes it. 10 s later munich writes a new
`a`, and is lost before the data arrives. Another user runs `incomplete recover a`, and reads `a` after `site retire`.
Control: the file is not deleted. Right outcome: the other user does not get the content that its owner has made private."""

import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002
PURGE_SECONDS = 10


def check_earlier_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    path = cluster.get_mount("austin") / "a"

    def run_script(site: str, script: str) -> None:
        run_as_user(OWNER_UID, "sh", "-ec", script, cwd=cluster.get_mount(site))

    def is_exposed(*arguments: str | Path) -> bool:
        return "confidential" in run_as_user(OTHER_UID, *arguments, check=False).stdout

    run_script("austin", "mkdir -m 700 private; echo confidential > a")
    cluster.sync_sites()
    run_script("munich", "mv a a.old")
    cluster.sync_sites()
    run_script("austin", "mv a.old private/" if IS_CONTROL else "mv a.old private/; rm private/a.old")
    cluster.sync_sites()
    time.sleep(PURGE_SECONDS)
    run_script("munich", "head -c 8M /dev/urandom > a; mkdir done")
    assert wait_until(path.with_name("done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    is_recovered = is_exposed(BINARY, "incomplete", "recover", path, "--output", "-")
    cluster.run_admin("site retire", "munich", timeout=120)
    is_readable = is_exposed("cat", path)
    return Result(
        not is_recovered and not is_readable,
        f"for uid {OTHER_UID}: {is_recovered=}, {is_readable=}; size={path.stat().st_size}; mode={path.stat().st_mode:o}",
    )


run_case(check_earlier_content, needs_root=True)
