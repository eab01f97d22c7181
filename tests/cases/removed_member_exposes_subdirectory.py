#!/usr/bin/env python3
"""One user runs `mkdir -p work/sub` at munich, and `mkdir work; chmod 700 work` at austin. Munich receives austin's calls
through bengaluru, shows mode 700, and the user creates `work/sub/key`. Austin, which is cut off by then, removes its empty directory.
Control: the file is `work/key`.
Right outcome: another user cannot read the file, because no call has widened the mode."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case, wait_until

OWNER_UID, OTHER_UID = 1001, 1002


def is_private(path: Path) -> bool:
    return path.exists() and path.stat().st_mode & 0o777 == 0o700


def check_union_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = (cluster.get_mount(site) / "work" for site in ("austin", "munich", "bengaluru"))
    key_path = munich / ("key" if IS_CONTROL else "sub/key")
    cluster.run_dev("partition", "munich")
    run_as_user(OWNER_UID, "mkdir", munich, munich / "sub", austin)
    run_as_user(OWNER_UID, "chmod", "700", austin)
    assert wait_until(lambda: is_private(bengaluru), 30)
    cluster.run_dev("partition", "austin")
    assert wait_until(lambda: is_private(munich), 60)
    run_as_user(OWNER_UID, "sh", "-ec", f"echo confidential > {key_path}")
    run_as_user(OWNER_UID, "rmdir", austin)
    cluster.run_dev("heal")
    cluster.sync_sites()
    is_readable = run_as_user(OTHER_UID, "cat", key_path, check=False).returncode == 0
    return Result(not is_readable, f"mode={munich.stat().st_mode & 0o777:o}; for uid {OTHER_UID}, is_readable={is_readable}")


run_case(check_union_access, needs_root=True)
