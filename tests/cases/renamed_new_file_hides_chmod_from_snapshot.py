#!/usr/bin/env python3
"""During a partition, a user deletes public files and writes them again, as `git checkout` does. The user then renames each, and protects
it with `chmod 600`. The other site merges these steps at once. Control: the files are saved by rename.
Right outcome: at that site, another user cannot read any earlier version in a snapshot."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OTHER_UID = 1002
NAMES = [f"settings-{index}" for index in range(50)]


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in NAMES:
        (austin / name).write_text("secret\n")
    run_command(BINARY, "snapshot", "create", "first", austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    save_script = "sed -i '$a note' $name" if IS_CONTROL else "rm $name; echo note > $name"
    script = f"for name; do {save_script}; mv $name $name.new; chmod 600 $name.new; done"
    run_command("sh", "-ec", script, "sh", *NAMES, cwd=austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    output = run_as_user(OTHER_UID, "cat", *NAMES, cwd=munich / ".snapshot/first", check=False).stdout
    return Result("secret" not in output, f"uid {OTHER_UID} reads {output.count('secret')} of {len(NAMES)} files")


run_case(check_privacy, needs_root=True)
