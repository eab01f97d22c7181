#!/usr/bin/env python3
"""A user saves two public files by rename, as `sed -i` does, and protects them with `chmod 600`, which also closes their versions in
a snapshot. The user then deletes one and renames the other. Control: the files are saved in place.
Right outcome: the versions in the snapshot stay closed to another user."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002


def list_readable_names(directory: Path) -> list[str]:
    results = {name: run_as_user(OTHER_UID, "cat", name, cwd=directory, check=False) for name in ("deleted", "renamed")}
    return [name for name, result in results.items() if "secret" in result.stdout]


def check_privacy(work_directory: Path) -> Result:
    shared = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin") / "shared"
    run_command("mkdir", "-m", "1777", shared)
    run_as_user(OWNER_UID, "sh", "-ec", "echo secret | tee deleted renamed", cwd=shared)
    run_as_user(OWNER_UID, BINARY, "snapshot", "create", "first", cwd=shared)
    save_script = "echo note | tee -a deleted renamed" if IS_CONTROL else "sed -i '$a note' deleted renamed"
    run_as_user(OWNER_UID, "sh", "-ec", f"{save_script}; chmod 600 deleted renamed", cwd=shared)
    names_after_chmod = list_readable_names(shared / ".snapshot/first")
    run_as_user(OWNER_UID, "sh", "-ec", "rm deleted; mv renamed other", cwd=shared)
    final_names = list_readable_names(shared / ".snapshot/first")
    return Result(not names_after_chmod and not final_names, f"readable: {names_after_chmod=}, {final_names=}")


run_case(check_privacy, needs_root=True)
