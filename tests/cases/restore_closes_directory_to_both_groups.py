#!/usr/bin/env python3
"""A project of mode 770 passes to another group after a snapshot, and gets a new file. Root restores it without `--delete`.
Control: the group stays.
Right outcome: the earlier group or the present one can still list the project. `restore` may fail or skip it."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

MEMBER_UID, OLD_GID, NEW_GID = 1002, 500, 501


def check_access(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    run_command("sh", "-ec", f"mkdir -m 770 project; echo old > project/old; chown -R 1001:{OLD_GID} project", cwd=mount)
    run_command(BINARY, "snapshot", "create", "first", cwd=mount)
    run_command("sh", "-ec", f"echo new > project/new; chgrp -R {OLD_GID if IS_CONTROL else NEW_GID} project", cwd=mount)
    output = run_command(BINARY, "snapshot", "restore", "project", "--from", "first", cwd=mount, check=False).stdout
    listing = run_as_user(MEMBER_UID, "ls", "project", groups=[OLD_GID, NEW_GID], cwd=mount, check=False)
    return Result(listing.returncode == 0, f"mode={(mount / 'project').stat().st_mode & 0o7777:o}, {output=}")


run_case(check_access, needs_root=True)
