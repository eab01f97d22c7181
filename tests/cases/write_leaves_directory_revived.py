#!/usr/bin/env python3
"""munich removes `d` while austin creates a file in it, so `d` is revived. austin then writes that file. Meanwhile bengaluru,
which has been cut off since the removal, makes a private directory `d`. Control: austin creates another file instead.
Right outcome: the directory that austin has used since is live and older, so it keeps the name."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def check_name(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2")
    austin, munich, bengaluru = (cluster.get_mount(site) for site in ("austin", "munich", "bengaluru"))
    (austin / "d").mkdir()
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    (austin / "d" / "f").write_text("first")
    (munich / "d").rmdir()
    run_command(BINARY, "sync", munich, "--to", "bengaluru")
    cluster.run_dev("partition", "bengaluru")
    run_command(BINARY, "sync", munich, "--to", "austin")
    (austin / "d" / ("g" if IS_CONTROL else "f")).write_text("second")
    (bengaluru / "d").mkdir(0o700)
    cluster.run_dev("heal")
    cluster.sync_sites()
    paths = sorted(str(path.relative_to(austin)) for path in austin.rglob("*"))
    return Result("d/f" in paths, f"{paths=}")


run_case(check_name)
