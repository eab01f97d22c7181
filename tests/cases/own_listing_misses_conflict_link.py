#!/usr/bin/env python3
"""austin renames three files while munich appends to them. After convergence, austin lists their directories, and reuses each name: by a
create, a rename and a link. Control: munich does not append.
Right outcome: directly after each call, the listing of that mount equals that of another, and has a conflict name for munich's write."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

METHODS = ("create", "rename", "link")


def check_listings(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, observer, munich = cluster.get_mount("austin"), cluster.get_mount("austin", 1), cluster.get_mount("munich")
    for method in METHODS:
        (austin / method).mkdir()
        for name in "f", "new":
            (austin / method / name).write_text(name)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    for method in METHODS:
        (austin / method / "f").rename(austin / method / "f~")
        with open(munich / method / "f", "a") as file:
            file.write("" if IS_CONTROL else "line of munich\n")
    cluster.run_dev("heal")
    cluster.sync_sites()
    # A directory that has just changed is not cached.
    time.sleep(5)
    listings = {}
    for method in METHODS:
        directory = austin / method
        assert sorted(os.listdir(directory)) == sorted(os.listdir(directory)) == ["f~", "new"]
        if method == "create":
            (directory / "f").touch()
        else:
            getattr(os, method)(directory / "new", directory / "f")
        listings[method] = sorted(os.listdir(directory)), sorted(os.listdir(observer / method))
    is_passed = all(own == other and any(".conflict-" in name for name in own) != IS_CONTROL for own, other in listings.values())
    return Result(is_passed, f"the listings of the calling mount and of another: {listings}")


run_case(check_listings)
