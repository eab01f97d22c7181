#!/usr/bin/env python3
"""At an idle site, austin-2 crashes. Immediately afterwards austin-0 is stopped by SIGTERM and started again, while austin-1
keeps running. Control: the SIGTERM comes 2 s after the crash.
Right outcome: a node that was stopped by SIGTERM while the other was already down does not wait (docs/limits.md)."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_restart(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    time.sleep(4)
    cluster.run_dev("node kill", "austin-2")
    time.sleep(2 if IS_CONTROL else 0)
    cluster.stop_node("austin-0")
    cluster.run_dev("node start", "austin-0")
    time.sleep(3)
    write = run_command("mkdir", cluster.get_mount("austin") / "later", check=False)
    awaited_nodes = cluster.get_status()["sites"][0]["awaited_nodes"]
    return Result(write.returncode == 0, f"mkdir: status={write.returncode}; awaited_nodes={awaited_nodes}")


run_case(check_restart)
