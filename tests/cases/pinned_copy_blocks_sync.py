#!/usr/bin/env python3
"""bengaluru writes 32 MiB to `f`, and austin concurrently writes a few bytes. All sites merge, and bengaluru is cut off before
its data has left it. austin then saves `f` by rename, and runs `sync --to munich`. Control: austin saves `f` in place.
Right outcome: munich holds all that austin saved, so `sync` succeeds."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command, wait_until


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --wan-mbit 10")
    austin, munich, bengaluru = (cluster.get_mount(site) for site in ("austin", "munich", "bengaluru"))
    (austin / "f").write_text("base")
    cluster.sync_sites()
    cluster.run_dev("partition", "bengaluru")
    (bengaluru / "f").write_bytes(os.urandom(32 * MIB))
    (austin / "f").write_text("one")
    cluster.run_dev("heal")
    assert wait_until(lambda: len(os.listdir(munich)) == len(os.listdir(austin)) == 2, 20), "a site shows no conflict copy"
    cluster.run_dev("partition", "bengaluru")
    if IS_CONTROL:
        (austin / "f").write_text("two")
    else:
        (austin / "temporary").write_text("two")
        (austin / "temporary").rename(austin / "f")
    command = run_command(BINARY, "sync", austin, "--to", "munich", "--timeout", 45, check=False)
    lag = cluster.get_status()["sites"][0]["lag"][0]
    return Result(command.returncode == 0, f"`sync` has status {command.returncode}: {command.stdout[-150:]}; {lag=}")


run_case(check_sync)
