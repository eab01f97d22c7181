#!/usr/bin/env python3
"""During a partition, a user saves public logs by rename, rotates each 40 times, and protects its oldest file with `chmod 600`. The
other site merges these steps at once. Control: 10 rotations.
Right outcome: at that site, another user cannot read any log in a snapshot."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OTHER_UID, ROTATION_COUNT = 1002, 10 if IS_CONTROL else 40
NAMES = [f"log-{index}" for index in range(5)]


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in NAMES:
        (austin / name).write_text("secret\n")
    run_command(BINARY, "snapshot", "create", "first", austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for name in NAMES:
        run_command("sed", "-i", "$a note", austin / name)
        for index in range(ROTATION_COUNT):
            (austin / name).rename(austin / f"{name}.{index}")
            (austin / name).write_text("note\n")
        (austin / f"{name}.0").chmod(0o600)
    cluster.run_dev("heal")
    cluster.sync_sites()
    output = run_as_user(OTHER_UID, "cat", *NAMES, cwd=munich / ".snapshot/first", check=False).stdout
    return Result("secret" not in output, f"uid {OTHER_UID} reads {output.count('secret')} of {len(NAMES)} files")


run_case(check_privacy, needs_root=True)
