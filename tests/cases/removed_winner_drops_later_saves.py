#!/usr/bin/env python3
"""A job at austin keeps `log` open. Munich overwrites it concurrently, so the job's version becomes the conflict copy. A user
at austin removes munich's version by `rm log`, and leaves the job's. The job then appends a line, and calls `fsync`.

Control: the user runs `rm log` at munich. Right outcome: a file has the saved line, because the job's version has a name."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_later_save(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "log").write_text("start\n")
    descriptor = os.open(austin / "log", os.O_WRONLY | os.O_APPEND)
    cluster.sync_sites()
    cluster.run_dev("partition", "austin")
    os.write(descriptor, b"first\n")
    os.fsync(descriptor)
    (munich / "log").write_text("munich\n")
    cluster.run_dev("heal")
    cluster.sync_sites()
    assert (munich / "log").read_text() == "munich\n"
    ((munich if IS_CONTROL else austin) / "log").unlink()
    cluster.sync_sites()
    os.write(descriptor, b"last\n")
    os.fsync(descriptor)
    os.close(descriptor)
    contents = {path.name: path.read_text() for path in austin.iterdir()}
    return Result("start\nfirst\nlast\n" in contents.values(), f"contents={contents}")


run_case(check_later_save)
