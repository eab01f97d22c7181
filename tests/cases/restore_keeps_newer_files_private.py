#!/usr/bin/env python3
"""After a snapshot, a user makes a directory private and saves a new file in it. The user then restores its parent without `--delete`.
Right outcome: the deleted file is back, and the new file, which no other user could ever read, is still private."""

from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case

OWNER_UID, OTHER_UID = 1001, 1002
SCRIPT = """mkdir -p home/mail; echo text > home/notes; $0 snapshot create first
chmod 700 home/mail; echo secret > home/mail/inbox; rm home/notes"""


def check_privacy(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    run_as_user(OWNER_UID, "sh", "-ec", SCRIPT, BINARY, cwd=mount)
    output = run_as_user(OWNER_UID, BINARY, "snapshot", "restore", "home", "--from", "first", cwd=mount, check=False).stdout
    is_restored = (mount / "home/notes").exists() and (mount / "home/mail/inbox").exists()
    is_exposed = run_as_user(OTHER_UID, "cat", mount / "home/mail/inbox", check=False).returncode == 0
    return Result(is_restored and not is_exposed, f"{is_restored=}, {is_exposed=}, {output=}")


run_case(check_privacy, needs_root=True)
