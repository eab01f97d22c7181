#!/usr/bin/env python3
"""A file has a link in the private directory of each of two users, and a third in a shared directory. The users append
through the shared link at different sites.
Control: the shared link is the second one.
Right outcome: each user can read their own line."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

UIDS = 2001, 2002


def check_copy_location(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "shared").mkdir()
    for uid in UIDS:
        (austin / str(uid)).mkdir(0o700)
        os.chown(austin / str(uid), uid, uid)
    (austin / "2001/data").write_text("one\n")
    (austin / "2001/data").chmod(0o666)
    for name in ("shared", "2002") if IS_CONTROL else ("2002", "shared"):
        os.link(austin / "2001/data", austin / name / "data")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for uid, mount in zip(UIDS, (austin, munich)):
        run_as_user(uid, "sh", "-c", f"echo {uid} >> shared/data", cwd=mount)
    cluster.run_dev("heal")
    cluster.sync_sites()
    holders = {uid: run_as_user(uid, "grep", "-rsl", uid, ".", cwd=austin, check=False).stdout.split() for uid in UIDS}
    copies = [str(path.relative_to(austin)) for path in austin.glob("*/*.conflict-*")]
    return Result(all(holders.values()), f"{copies=}; the users can read their lines in {holders}")


run_case(check_copy_location, needs_root=True)
