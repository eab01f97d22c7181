#!/usr/bin/env python3
"""`f` has a conflict copy. austin runs `chown` and `chmod 600` on `f`, while munich runs `chmod -R g+w` on the directory.
Control: munich runs nothing.
Right outcome: the copy has the owner and the mode of `f`."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

OWNER_UID = 1001


def check_copy_access(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = (cluster.get_mount(site) / "d" for site in ("austin", "munich"))
    austin.mkdir()
    (austin / "f").write_text("initial")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "f").write_text("austin")
    (munich / "f").write_text("munich")
    cluster.run_dev("heal")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    os.chown(austin / "f", OWNER_UID, -1)
    (austin / "f").chmod(0o600)
    if not IS_CONTROL:
        run_command("chmod", "-R", "g+w", munich)
    cluster.run_dev("heal")
    cluster.sync_sites()
    statuses = [path.stat() for directory in (austin, munich) for path in directory.iterdir()]
    accesses = [(status.st_uid, oct(status.st_mode & 0o777)) for status in statuses]
    return Result(accesses == [(OWNER_UID, "0o600")] * 4, f"{accesses=}")


run_case(check_copy_access, needs_root=True)
