#!/usr/bin/env python3
"""A user's directory of mode 750 loses a name clash to one of mode 700, whose owner is not in the first one's group.
Root runs `conflicts resolve --merge --all`. Control: the first directory has mode 700.
Right outcome: the merge is refused, so that the second user cannot read the first user's file."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

OWNER_UID, OTHER_UID = 1001, 1002


def check_merge(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    cluster.run_dev("partition", "austin", "munich")
    run_as_user(OTHER_UID, "mkdir", "-m", "700", austin / "work")
    run_as_user(OWNER_UID, "mkdir", "-m", "700" if IS_CONTROL else "750", munich / "work")
    run_as_user(OWNER_UID, "sh", "-c", 'echo secret > "$0"', munich / "work/result")
    cluster.run_dev("heal")
    cluster.sync_sites()
    merge = run_command(BINARY, "conflicts", "resolve", munich, "--merge", "--all", check=False)
    [path] = munich.glob("work*/result")
    reader_uids = [uid for uid in (OWNER_UID, OTHER_UID) if run_as_user(uid, "cat", path, check=False).returncode == 0]
    return Result(
        reader_uids == [OWNER_UID],
        f"--merge: status={merge.returncode}; the file of uid {OWNER_UID} is readable by {reader_uids}",
    )


run_case(check_merge, needs_root=True)
