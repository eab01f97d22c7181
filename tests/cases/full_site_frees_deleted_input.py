#!/usr/bin/env python3
"""`input` is at both sites, and users fill the 128 MiB disks of munich. austin writes `input.gz`, for which munich has no space, and
deletes `input`. austin is lost 110 s later, and retired. Control: the disks are not filled; the link keeps `input.gz` incomplete.
Right outcome: `input` was current at a lost write and the lost site deleted it, so it is saved in /lost+found-austin."""

import contextlib
import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command


def check_retirement(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    cluster.run_dev("down")
    for directory in list((cluster.directory / "data").glob("munich-*")):
        copy = directory.rename(cluster.directory / "copy")
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", directory)
        run_command("cp", "-a", f"{copy}/.", directory)
        shutil.rmtree(copy)
    cluster.run_dev("up")
    austin, munich, content = cluster.get_mount("austin"), cluster.get_mount("munich"), os.urandom(100_000)
    (austin / "input").write_bytes(content)
    cluster.sync_sites()
    with contextlib.suppress(OSError):
        for index in range(0 if IS_CONTROL else 128):
            (munich / f"filler-{index}").write_bytes(os.urandom(MIB))
    (austin / "input.gz").write_bytes(os.urandom(80 * MIB))
    (austin / "input").unlink()
    time.sleep(110)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    for path in munich.glob("filler-*"):
        path.unlink()
    output = cluster.run_admin("site retire", "austin", "--timeout", 60, timeout=70).stdout
    saved_path = munich / "lost+found-austin" / "input"
    return Result(saved_path.exists() and saved_path.read_bytes() == content, f"site retire printed: {output[-300:]}")


run_case(check_retirement, needs_root=True)
