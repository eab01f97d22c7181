#!/usr/bin/env python3
"""During a partition, a user saves, renames and removes files in several ways, and protects half of them. The other site merges these
steps at once, and other writes then cause checkpoints at both.
Right outcome: at both sites and at both times, another user can read exactly the files of a snapshot that have stayed public."""

import os
from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002
# Each runs in a directory with the file `f`.
SCRIPTS = {
    "saved-deleted": "sed -i 1p f; sed -i 1p f; chmod $mode f; rm f",
    "saved-renamed": "sed -i 1p f; mv f g; chmod $mode g",
    "saved-renamed-deleted": "sed -i 1p f; mv f g; mv g h; chmod $mode h; rm h",
    "saved-renamed-saved": "sed -i 1p f; mkdir d; mv f d/g; sed -i 1p d/g; chmod $mode d/g",
    "saved-linked": "sed -i 1p f; ln f g; rm f; chmod $mode g; rm g",
    "renamed-saved-deleted": "mv f g; sed -i 1p g; chmod $mode g; rm g",
    "reopened": "sed -i 1p f; chmod 600 f; chmod $mode f; rm f",
    "name-reused": "sed -i 1p f; chmod $mode f; rm f; echo new > f",
    "backup-renamed": "mv f f~; cp f~ f; rm f~; mv f g; chmod $mode g; rm g",
    "renamed-backup": "mv f g; mv g g~; cp g~ g; rm g~; chmod $mode g",
    "recreated": "rm f; echo new > f; chmod $mode f; rm f",
    "moved-in": "install -m $mode f new; mv new f; rm f",
    "chmod-after-removal": "sed -i 1p f; exec 3< f; rm f; chmod $mode /proc/self/fd/3",
    "tree-deleted": 'sed -i 1p f; chmod $mode f; rm -r "$PWD"',
}
MODES = "644", "600"


def check_privacy(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    cluster.run_dev("down")
    run_command("sed", "-i", "s/^write_buffer_mib = .*/write_buffer_mib = 1/", cluster.directory / "cluster.toml")
    cluster.run_dev("up")
    austin, _ = mounts = cluster.get_mount("austin"), cluster.get_mount("munich")
    names = [f"{mode}-{name}" for mode in MODES for name in SCRIPTS]
    run_as_user(OWNER_UID, "sh", "-ec", "for name; do mkdir $name; echo secret > $name/f; done", "sh", *names, cwd=austin)
    # An earlier private file of the name has no effect on the snapshot.
    script = "for name; do chmod 600 $name/f; rm $name/f; echo secret > $name/f; done"
    run_as_user(OWNER_UID, "sh", "-ec", script, "sh", *names, cwd=austin)
    run_command(BINARY, "snapshot", "create", "first", austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for name in names:
        mode, script_name = name.split("-", 1)
        run_as_user(OWNER_UID, "sh", "-ec", f"mode={mode}; {SCRIPTS[script_name]}", cwd=austin / name)
    cluster.run_dev("heal")

    def list_wrong_paths() -> list[str]:
        cluster.sync_sites()
        return [
            f"{mount.name}/{name}"
            for mount in mounts
            for name in names
            if ("secret" in run_as_user(OTHER_UID, "cat", f".snapshot/first/{name}/f", cwd=mount, check=False).stdout)
            != name.startswith("644")
        ]

    after_merge = list_wrong_paths()
    for directory in (austin / f"other-{index}" for index in range(8)):
        directory.mkdir()
        for index in range(1000):
            (directory / str(index)).write_bytes(os.urandom(900))
    after_checkpoints = list_wrong_paths()
    return Result(not after_merge and not after_checkpoints, f"wrong access: {after_merge=}, {after_checkpoints=}")


run_case(check_privacy, needs_root=True)
