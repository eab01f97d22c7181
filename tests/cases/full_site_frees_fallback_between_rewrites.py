#!/usr/bin/env python3
"""A file is synchronized to both sites. Users fill the 128 MiB disks of munich. Every 15 s for 105 s, a job at austin deletes the
file, computes for 14 s, and saves 30 MiB under its name. No such version reaches munich. austin is then destroyed and retired.
Control: the disks are not filled; the link of 5 Mbit/s keeps each version incomplete in both cases.
Right outcome: munich has the synchronized content, because the path was never absent for 30 s."""

import contextlib
import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, run_command


def check_fallback(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    cluster.run_dev("down")
    for directory in list((cluster.directory / "data").glob("munich-*")):
        copy = directory.rename(cluster.directory / "copy")
        directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", f"size={1024 if IS_CONTROL else 128}M", "tmpfs", directory)
        run_command("cp", "-a", f"{copy}/.", directory)
        shutil.rmtree(copy)
    cluster.run_dev("up")
    path, munich, old_content = cluster.get_mount("austin") / "file", cluster.get_mount("munich"), os.urandom(100_000)
    path.write_bytes(old_content)
    cluster.sync_sites()
    with contextlib.suppress(OSError):
        for index in range(0 if IS_CONTROL else 128):
            (munich / f"filler-{index}").write_bytes(os.urandom(MIB))
    for _ in range(7):
        path.unlink()
        time.sleep(14)
        path.write_bytes(os.urandom(30 * MIB))
        time.sleep(1)
    cluster.kill_nodes([f"austin-{index}" for index in range(3)])
    for filler in munich.glob("filler-*"):
        filler.unlink()
    report = cluster.run_admin("site retire", "austin", "--timeout", 60, timeout=70).stdout
    content = (munich / path.name).read_bytes()
    return Result(content == old_content, f"munich has {len(content)} bytes, expected 100000; {report[-200:]}")


run_case(check_fallback, needs_root=True)
