#!/usr/bin/env python3
"""austin moves `a/f` to `b/f` while munich appends to it: both take effect. After convergence, munich overwrites `b/f`, and later
saves it as vim does: rename to `f~`, create, unlink `f~`. Nothing races those calls, and `a/f` is never reused.
Control: the append follows the move.
Right outcome: `b` has only `f`, and no conflict is listed."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_command("sh", "-ec", "mkdir a b; echo one > a/f", cwd=austin)
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_dev("partition", "munich")
    (austin / "a/f").rename(austin / "b/f")
    if IS_CONTROL:
        cluster.sync_sites()
    with open(munich / ("b/f" if IS_CONTROL else "a/f"), "a") as file:
        file.write("two\n")
    cluster.run_dev("heal")
    cluster.sync_sites()
    (munich / "b/f").write_text("three\n")
    cluster.sync_sites()
    time.sleep(15)
    run_command("sh", "-ec", "mv f f~; echo four > f; rm f~", cwd=munich / "b")
    cluster.sync_sites()
    contents = {name: (austin / "b" / name).read_text() for name in os.listdir(austin / "b")}
    conflicts = cluster.run_admin("conflicts list", "--site", "austin").stdout
    return Result(contents == {"f": "four\n"}, f"b has {contents}; conflicts list: {conflicts[:200]}")


run_case(check_save)
