#!/usr/bin/env python3
"""During a partition, a user renames public files, saves each by rename under its new name, and protects it with `chmod 600`. No
protected file is removed. Control: the files are saved in place.
Right outcome: at both sites, another user cannot read any earlier version in a snapshot."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OTHER_UID = 1002
NAMES = [f"settings-{index}" for index in range(50)]


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, _ = mounts = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in NAMES:
        (austin / name).write_text("secret\n")
    run_command(BINARY, "snapshot", "create", "first", austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    save_script = "echo note >> $name.new" if IS_CONTROL else "sed -i '$a note' $name.new"
    script = f"for name; do mv $name $name.new; {save_script}; chmod 600 $name.new; done"
    run_command("sh", "-ec", script, "sh", *NAMES, cwd=austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    counts = {
        mount.name: run_as_user(OTHER_UID, "cat", *NAMES, cwd=mount / ".snapshot/first", check=False).stdout.count("secret")
        for mount in mounts
    }
    return Result(not any(counts.values()), f"files of {len(NAMES)} that uid {OTHER_UID} reads: {counts}")


run_case(check_privacy, needs_root=True)
