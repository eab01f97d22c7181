#!/usr/bin/env python3
"""austin and munich each save the same files by `ln f f~; mv tmp f`, while bengaluru writes them in place.
Control: munich saves nothing.
Right outcome: `fsck` finds no violation."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

NAMES = [f"file-{index}" for index in range(20)]


def check_fsck(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = (cluster.get_mount(site) for site in ("austin", "munich", "bengaluru"))
    for name in NAMES:
        (austin / name).write_text("base")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin", "munich", "bengaluru")
    for name in NAMES:
        for mount in [austin] if IS_CONTROL else [austin, munich]:
            os.link(mount / name, mount / f"{name}~")
            (mount / "temporary").write_text(mount.name)
            (mount / "temporary").rename(mount / name)
        (bengaluru / name).write_text("bengaluru")
    cluster.run_dev("heal")
    cluster.sync_sites()
    command = cluster.run_admin("fsck", check=False)
    return Result(command.returncode == 0, command.stdout[:500])


run_case(check_fsck)
