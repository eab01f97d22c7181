#!/usr/bin/env python3
"""austin writes `file` and deletes it, while munich writes it and renames it. The rename saves austin's version as a conflict
copy. The three nodes of munich then lose their chunk directories and restart. Once munich has had time to fetch the data
again, and `status` and `sync` report no problem, austin is stopped and both versions are read at munich.
Control: austin does not delete the file.
Right outcome: munich has fetched both versions again, or a command reports that it lacks data."""

import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command

DETECTION_SECONDS = 40


def check_saved_version(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "file").write_text("initial")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "file").write_bytes(os.urandom(2 * MIB))
    if not IS_CONTROL:
        (austin / "file").unlink()
    (munich / "file").write_bytes(os.urandom(2 * MIB))
    (munich / "file").rename(munich / "kept")
    cluster.run_dev("heal")
    cluster.sync_sites()
    nodes = [f"munich-{index}" for index in range(3)]
    for node in nodes:
        cluster.run_dev("node kill", node)
        for name in "chunks", "chunk-index":
            shutil.rmtree(cluster.directory / "data" / node / name)
    for node in nodes:
        cluster.run_dev("node start", node)
    time.sleep(DETECTION_SECONDS)
    verdict, is_synced = cluster.get_status()["verdict"], cluster.sync_sites(10, check=False)
    if verdict != "healthy" or not is_synced:
        return Result(not IS_CONTROL, f"{verdict=}, {is_synced=}")
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    reader = run_command("md5sum", *sorted(os.listdir(munich)), cwd=munich, check=False)
    return Result(reader.returncode == 0, f"{verdict=}, {is_synced=}; at munich without austin: {reader.stdout}")


run_case(check_saved_version)
