#!/usr/bin/env python3
"""A user protects a project with `chmod 700`, which also closes its snapshots. The user then tags, clones and restores the project's
earlier state to other paths. Control: the `chmod` is that of the project's parent.
Right outcome: another user, who cannot read the file in the snapshot, can read it in none of the copies."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002


def check_privacy(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    shared, source = mount / "shared", ".snapshot/first/home/project"
    run_command("mkdir", "-m", "1777", shared)
    run_as_user(OWNER_UID, "sh", "-ec", "mkdir -p home/project; echo secret > home/project/keys", cwd=shared)
    run_as_user(OWNER_UID, BINARY, "snapshot", "create", "first", cwd=shared)
    run_as_user(OWNER_UID, "chmod", "700", "home" if IS_CONTROL else "home/project", cwd=shared)
    if run_as_user(OTHER_UID, "cat", f"{source}/keys", cwd=shared, check=False).returncode == 0:
        return Result(False, "the file is readable in the snapshot")
    commands = {
        "../.tags/release": f"tag create release {source}",
        "cloned": f"clone {source} cloned",
        "restored": "snapshot restore home/project --from first --to restored",
    }
    exposed_paths = []
    for path, command in commands.items():
        run_as_user(OWNER_UID, BINARY, *command.split(), cwd=shared)
        if "secret" in run_as_user(OTHER_UID, "cat", f"{path}/keys", cwd=shared, check=False).stdout:
            exposed_paths.append(path)
    return Result(not exposed_paths, f"{exposed_paths=}")


run_case(check_privacy, needs_root=True)
