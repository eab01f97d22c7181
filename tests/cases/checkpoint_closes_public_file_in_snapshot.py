#!/usr/bin/env python3
"""A user saves a public file by rename and later deletes it. Nobody runs `chmod`. Other writes then cause checkpoints.
Control: the file is saved in place.
Right outcome: a member of the group restores the file."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID, GID = 1000, 1001, 3000


def check_snapshot_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    cluster.run_dev("down")
    run_command("sed", "-i", "s/^write_buffer_mib = .*/write_buffer_mib = 1/", cluster.directory / "cluster.toml")
    cluster.run_dev("up")
    mount = cluster.get_mount("austin")
    run_command("sh", "-ec", f"mkdir -m 2775 team; echo text > team/file; chown -R {OWNER_UID}:{GID} team", cwd=mount)
    run_command(BINARY, "snapshot", "create", "first", mount)
    save_script = "echo note >> file" if IS_CONTROL else "sed -i '$a note' file"
    run_as_user(OWNER_UID, "sh", "-ec", f"{save_script}; rm file", groups=[GID], cwd=mount / "team")
    for directory in (mount / f"other-{index}" for index in range(8)):
        directory.mkdir()
        for index in range(1000):
            (directory / str(index)).write_bytes(os.urandom(900))
    arguments = "snapshot", "restore", "team/file", "--from", "first"
    restoration = run_as_user(OTHER_UID, BINARY, *arguments, groups=[GID], cwd=mount, check=False)
    return Result(restoration.returncode == 0, restoration.stdout[-200:])


run_case(check_snapshot_access, needs_root=True)
