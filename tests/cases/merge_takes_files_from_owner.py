#!/usr/bin/env python3
"""Two users each create `work` with mode 755, at different sites. Both hold an equal file of mode 600, and the first user's also
holds a result. Root runs `conflicts resolve --merge --all`. Control: the first user's directory has mode 750.
Right outcome: the second user cannot delete the result, and the first user can still read their file."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002


def check_merge(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cluster.run_dev("partition", "austin", "munich")
    for uid, mount, mode in (OTHER_UID, austin, 755), (OWNER_UID, munich, 750 if IS_CONTROL else 755):
        run_as_user(uid, "sh", "-ec", f"mkdir -m {mode} work; umask 077; echo equal > work/settings", cwd=mount)
    run_as_user(OWNER_UID, "touch", munich / "work/result")
    cluster.run_dev("heal")
    cluster.sync_sites()
    merge = run_command(BINARY, "conflicts", "resolve", munich, "--merge", "--all", check=False)
    [result] = munich.glob("work*/result")
    is_deleted = run_as_user(OTHER_UID, "rm", "-f", result, check=False).returncode == 0
    is_readable = any(run_as_user(OWNER_UID, "cat", path, check=False).returncode == 0 for path in munich.glob("work*/settings*"))
    return Result(is_readable and not is_deleted, f"--merge: status={merge.returncode}; result: {is_deleted=}; settings: {is_readable=}")


run_case(check_merge, needs_root=True)
