#!/usr/bin/env python3
"""An append races `sed -i.bak`, which leaves f.bak and a suffixed hard link of it. After a `sync`, each site removes one of the two.
Right outcome: the file is deleted (C41). Control: one site removes both."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_names(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "f").write_text("0\n")
    cluster.sync_sites()
    removals = ("rm -f f.conflict-* f.bak", ":") if IS_CONTROL else ("rm -f f.conflict-*", "rm f.bak")
    for scripts in ("sed -i.bak s/0/1/ f", "echo appended >> f"), removals:
        cluster.run_dev("partition", "austin")
        for mount, script in zip((austin, munich), scripts):
            run_command("sh", "-ec", script, cwd=mount)
        cluster.run_dev("heal")
        cluster.sync_sites()
    names = sorted(os.listdir(munich))
    return Result(names == ["f"], f"{names=}")


run_case(check_names)
