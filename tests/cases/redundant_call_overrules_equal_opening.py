#!/usr/bin/env python3
"""During a partition, two sites run one script on an old private directory: a call that changes nothing, `chmod 755`, and then a write.
Control: the script omits the first call. Right outcome: both files keep mode 644, because each site has opened the directory before its write."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

REDUNDANT_CALLS = {"chown": "chown 1001:2000 .", "chmod": "chmod g+rx ."}


def check_modes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    mounts = cluster.get_mount("austin"), cluster.get_mount("munich")
    for name in REDUNDANT_CALLS:
        (mounts[0] / name).mkdir(0o750)
        os.chown(mounts[0] / name, 1001, 2000)
    cluster.sync_sites()
    time.sleep(10)
    cluster.run_dev("partition", "munich")
    for mount in mounts:
        for name, call in REDUNDANT_CALLS.items():
            run_command("sh", "-ec", f"{':' if IS_CONTROL else call}; chmod 755 .; echo public > {mount.name}", cwd=mount / name)
    cluster.run_dev("heal")
    cluster.sync_sites()
    time.sleep(2)
    cluster.sync_sites()
    modes = {f"{path.parent.name}/{path.name}": f"{path.stat().st_mode & 0o777:o}" for path in mounts[0].glob("*/*")}
    return Result(list(modes.values()) == ["644"] * 4, f"{modes=}")


run_case(check_modes, needs_root=True)
