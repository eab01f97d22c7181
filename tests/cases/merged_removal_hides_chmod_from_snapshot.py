#!/usr/bin/env python3
"""During a partition, a user saves a public file by rename, protects it with `chmod 600`, and deletes it. The other site merges
these steps at once. Control: the file is saved in place.
Right outcome: at that site, another user cannot read the earlier version in a snapshot."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OTHER_UID = 1002


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "settings").write_text("secret\n")
    run_command(BINARY, "snapshot", "create", "first", austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    save_script = "echo note >> settings" if IS_CONTROL else "sed -i '$a note' settings"
    run_command("sh", "-ec", f"{save_script}; chmod 600 settings; rm settings", cwd=austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    output = run_as_user(OTHER_UID, "cat", ".snapshot/first/settings", cwd=munich, check=False).stdout
    return Result("secret" not in output, f"uid {OTHER_UID} reads {output!r}")


run_case(check_privacy, needs_root=True)
