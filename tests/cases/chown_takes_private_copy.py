#!/usr/bin/env python3
"""At munich, a user renames a conflict copy of `f` to `notes`, runs `chmod 600` on it and writes a secret. At austin, root has given only `f`
to another user, before all of these calls and without seeing them.
Right outcome: the other user cannot read `notes`. Control: root gives away another file."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command


def check_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_command("sh", "-ec", "mkdir d; touch d/f d/other; chown -R 1001:1001 d", cwd=austin)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    for mount in munich, austin:
        run_as_user(1001, "sh", "-ec", f"echo {mount.name} > d/f", cwd=mount)
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    run_command("chown", 1002, austin / ("d/other" if IS_CONTROL else "d/f"))
    run_as_user(1001, "sh", "-ec", "mv f.conflict-* notes; chmod 600 notes; echo secret > notes", cwd=munich / "d")
    cluster.run_dev("heal")
    cluster.sync_sites()
    outputs = {uid: run_as_user(uid, "cat", "notes", cwd=munich / "d", check=False).stdout for uid in (1001, 1002)}
    return Result(outputs[1002] != "secret\n", f"by uid: {outputs}")


run_case(check_access, needs_root=True)
