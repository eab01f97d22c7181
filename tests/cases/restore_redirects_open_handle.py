#!/usr/bin/env python3
"""A single site is stopped, backed up and started. A job opens a new log. The site is restored while the job's mount
keeps running, and another mount saves a new file. The job then appends to its log.
Control: a restart without the restore.
Right outcome: the other file keeps its content. The job's calls may fail."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

NODES = [f"austin-{index}" for index in range(3)]


def run_on_nodes(cluster: Cluster, command: str) -> None:
    for node in NODES:
        cluster.run_dev(command, node)


def check_handle(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    run_on_nodes(cluster, "node kill")
    for node in NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    run_on_nodes(cluster, "node start")
    descriptor = os.open(cluster.get_mount("austin") / "log", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"first line;")
    os.fsync(descriptor)
    run_on_nodes(cluster, "node kill")
    for node in () if IS_CONTROL else NODES:
        run_command("rm", "-r", cluster.directory / "data" / node)
        (work_directory / node).rename(cluster.directory / "data" / node)
    run_on_nodes(cluster, "node start")
    time.sleep(5)
    other_path = cluster.get_mount("austin", 1) / "design"
    other_path.write_text("design;")
    with contextlib.suppress(OSError):
        os.write(descriptor, b"second line;")
        os.fsync(descriptor)
    content = other_path.read_text()
    return Result(content == "design;", f"the other file holds {content!r}")


run_case(check_handle)
