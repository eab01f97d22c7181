#!/usr/bin/env python3
"""austin deletes a file of a private directory, and then opens that directory. munich renames the file within the directory meanwhile,
so the file survives. Control: munich links it instead. Right outcome: another user cannot read the file at either site."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case


def check_exposure(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = (cluster.get_mount(site) / "project" for site in ("austin", "munich"))
    austin.mkdir(0o700)
    (austin / "keys").write_text("confidential")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "keys").unlink()
    austin.chmod(0o755)
    if IS_CONTROL:
        (munich / "keys.old").hardlink_to(munich / "keys")
    else:
        (munich / "keys").rename(munich / "keys.old")
    cluster.run_dev("heal")
    cluster.sync_sites()
    time.sleep(2)
    cluster.sync_sites()
    paths = [directory / "keys.old" for directory in (austin, munich)]
    exposed_count = sum(run_as_user(1001, "cat", path, check=False).stdout == "confidential" for path in paths)
    return Result(exposed_count == 0, f"{exposed_count=}, modes={[f'{path.stat().st_mode & 0o777:o}' for path in paths]}")


run_case(check_exposure, needs_root=True)
