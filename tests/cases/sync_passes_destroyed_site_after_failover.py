#!/usr/bin/env python3
"""austin saves a file, and `sync` succeeds. Then munich is destroyed: its nodes are killed and their disks are emptied. A user of austin runs
`pandofs sync PATH` again, and meanwhile the nodes of austin are paused for 3 s, one at a time. Control: no node of austin is paused.
Right outcome: `sync` fails, because the file is durable at no other site."""

import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path = cluster.get_mount("austin") / "file"
    path.write_bytes(b"x" * 100_000)
    cluster.sync_sites()
    time.sleep(3)
    for index in range(3):
        cluster.run_dev("node kill", f"munich-{index}")
    for index in range(3):
        cluster.run_dev("node wipe", f"munich-{index}")
    time.sleep(5)
    process = subprocess.Popen([BINARY, "sync", path, "--timeout", "40"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for index in range(0 if IS_CONTROL else 3):
        time.sleep(4)
        if process.poll() is None:
            cluster.run_dev("node pause", f"austin-{index}")
            time.sleep(3)
            cluster.run_dev("node resume", f"austin-{index}")
    output = process.communicate()[0]
    return Result(process.returncode != 0, f"status={process.returncode}; {output=}")


run_case(check_sync)
