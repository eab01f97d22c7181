#!/usr/bin/env python3
"""In a partition, bengaluru writes 16 MiB to `f` and deletes it, austin edits it, and munich renames it. austin merges the calls of
bengaluru, which is lost before its data arrives. The survivors reach each other 10 s after `site retire` has started.
Control: they do so before it starts.
Right outcome: the retirement succeeds, at the latest in a second run, and all files are readable."""

import os
import threading
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --wan-mbit 10")
    austin, munich, bengaluru = (cluster.get_mount(site) for site in ("austin", "munich", "bengaluru"))
    (austin / "f").write_text("base")
    cluster.sync_sites()
    cluster.run_dev("partition", "austin", "munich", "bengaluru")
    (austin / "f").write_text("edit of austin")
    (munich / "f").rename(munich / "g")
    (bengaluru / "f").write_bytes(os.urandom(16 * MIB))
    (bengaluru / "f").unlink()
    (bengaluru / "marker").touch()
    cluster.run_dev("partition", "munich")
    assert wait_until((austin / "marker").exists, 20), "the marker did not reach austin"
    cluster.kill_nodes(["bengaluru-0", "bengaluru-1", "bengaluru-2"])
    if IS_CONTROL:
        cluster.run_dev("heal")
        assert wait_until((austin / "g").exists, 20), "the rename did not reach austin"
    threading.Timer(10, cluster.run_dev, ["heal"]).start()
    for _ in range(2):
        command = cluster.run_admin("site retire", "bengaluru", "--timeout", 30, timeout=70, check=False)
    reader = run_command("md5sum", austin / "g", check=False)
    return Result(
        command.returncode == reader.returncode == 0, f"site retire: {command.stdout[-200:]}; md5sum: {reader.stdout[-40:]}"
    )


run_case(check_retirement)
