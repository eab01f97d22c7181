#!/usr/bin/env python3
"""A file has a link in a private directory and one in a shared directory. Both sites rename the private link, and at
austin another user appends through the shared link.
Control: root appends.
Right outcome: the newer rename wins, and the file still has two links."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case


def check_renamed_link(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "private").mkdir(0o700)
    (austin / "shared").mkdir()
    (austin / "private/data").write_text("one\n")
    (austin / "private/data").chmod(0o666)
    os.link(austin / "private/data", austin / "shared/data")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "private/data").rename(austin / "private/older")
    run_as_user(0 if IS_CONTROL else 2002, "sh", "-c", "echo two >> shared/data", cwd=austin)
    (munich / "private/data").rename(munich / "private/newer")
    cluster.run_dev("heal")
    cluster.sync_sites()
    names, link_count = sorted(os.listdir(munich / "private")), (munich / "shared/data").stat().st_nlink
    return Result((names, link_count) == (["newer"], 2), f"{names=}, {link_count=}")


run_case(check_renamed_link, needs_root=True)
