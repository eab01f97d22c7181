#!/usr/bin/env python3
"""A user deletes `project/doc/prices` (mode 644) from a private `project` (mode 700), and then publishes the project. Another user's
shell has `project/doc` as its working directory. The owner restores `project` from a snapshot of the private state.
Control: the shell has `project` as its working directory.
Right outcome: the shell cannot read `prices`, which that user could never read. `restore` may fail or skip it."""

import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002


def check_privacy(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    run_command("mkdir", "-m", "1777", mount / "shared")
    shared = mount / "shared"
    run_as_user(OWNER_UID, "sh", "-ec", "mkdir -m 700 project; mkdir project/doc; echo secret > project/doc/prices", cwd=shared)
    run_as_user(OWNER_UID, BINARY, "snapshot", "create", "first", cwd=shared)
    run_as_user(OWNER_UID, "sh", "-ec", "rm project/doc/prices; chmod 755 project", cwd=shared)
    for path in ".snapshot/first/project/doc/prices", "project/doc/.snapshot/first/prices":
        if run_as_user(OTHER_UID, "cat", path, cwd=shared, check=False).returncode == 0:
            return Result(False, f"{path} is readable")
    directory, path = ("project", "doc/prices") if IS_CONTROL else ("project/doc", "prices")
    shell = subprocess.Popen(
        ["sh", "-c", f"cd {directory} && echo ready && read -r line && cat {path}"], cwd=shared, text=True,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, user=OTHER_UID, group=OTHER_UID, extra_groups=[],
    )
    assert shell.stdout and shell.stdout.readline() == "ready\n"
    restore = run_as_user(OWNER_UID, BINARY, "snapshot", "restore", "project", "--from", "first", cwd=shared, check=False)
    shell_output = shell.communicate("\n", timeout=30)[0]
    return Result("secret" not in shell_output, f"{shell_output=}, restore status {restore.returncode}: {restore.stdout}")


run_case(check_privacy, needs_root=True)
