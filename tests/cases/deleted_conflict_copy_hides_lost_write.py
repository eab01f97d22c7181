#!/usr/bin/env python3
"""munich runs the equivalent of `gzip input`: it writes `output` and deletes `input`. austin writes `output` concurrently, so munich's
version is a conflict copy. munich is lost before that data arrives. A user of austin deletes the unreadable copy
(MODE=resolve: by `conflicts resolve --keep other`), and munich is retired. Control: the copy is not deleted.
Right outcome: `input` is in /lost+found-munich: "If they delete or overwrite an incomplete file, its write still counts as lost"."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until


def check_predecessor(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    content = os.urandom(100_000)
    (munich / "input").write_bytes(content)
    (munich / "output").write_text("old")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (munich / "output").write_bytes(os.urandom(16 * MIB))
    (munich / "input").unlink()
    (austin / "output").write_text("austin")
    cluster.run_dev("heal")
    assert wait_until(lambda: not (austin / "input").exists(), 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    (copy,) = austin.glob("output.conflict-munich-*")
    if not IS_CONTROL and os.environ.get("MODE") == "resolve":
        run_command(BINARY, "conflicts", "resolve", copy, "--keep", "other")
    elif not IS_CONTROL:
        copy.unlink()
    output = cluster.run_admin("site retire", "munich", timeout=120).stdout
    holders = [str(path.relative_to(austin)) for path in austin.rglob("*") if path.is_file() and path.read_bytes() == content]
    return Result(bool(holders), f"the content of input is in {holders}; {output}")


run_case(check_predecessor, needs_root=True)
