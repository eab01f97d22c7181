#!/usr/bin/env python3
"""bengaluru has been cut off for 35 s when austin is backed up. It then returns, hsinchu is cut off, and austin saves a file that
reaches munich and bengaluru. munich is lost, and austin is restored. austin now reaches only hsinchu, and saves another file. An
administrator starts to retire munich, as `status` advises. Control: the backup precedes the partition.
Right outcome: hsinchu merges nothing of austin's second history, or it converges with bengaluru."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

NODES = [f"austin-{index}" for index in range(3)]


def check_history(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 4 --shards 1 --wan none")
    austin, bengaluru, hsinchu = map(cluster.get_mount, ["austin", "bengaluru", "hsinchu"])
    (austin / "before").write_text("before")
    cluster.sync_sites()
    if not IS_CONTROL:
        cluster.run_dev("partition", "bengaluru")
        time.sleep(35)
    cluster.run_dev("partition", "austin,munich", "bengaluru", "hsinchu")
    time.sleep(1)
    for node in NODES:
        cluster.run_dev("node pause", node)
    for node in NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    for node in NODES:
        cluster.run_dev("node resume", node)
    cluster.run_dev("partition", "hsinchu")
    (austin / "first").write_text("first")
    assert wait_until((bengaluru / "first").exists, 30)

    for node in NODES + [f"munich-{index}" for index in range(3)]:
        cluster.run_dev("node kill", node)
    cluster.run_dev("partition", "bengaluru")
    for node in NODES:
        cluster.run_dev("node wipe", node)
        run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)
    for node in NODES:
        cluster.run_dev("node start", node)
    mount = work_directory / "new-mount"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount)
    (mount / "second").write_text("second")
    time.sleep(10)
    print(cluster.run_admin("status", check=False).stdout)
    print(cluster.run_admin("site retire", "munich", "--timeout", 15, check=False).stdout)
    if not wait_until((hsinchu / "second").exists, 15):
        return Result(True, "hsinchu has merged nothing")
    cluster.run_dev("heal")
    time.sleep(30)
    listings = [sorted(os.listdir(path)) for path in (mount, bengaluru, hsinchu)]
    return Result(listings[1] == listings[2], f"30 s after the heal: {listings=} {cluster.get_status()['verdict']}")


run_case(check_history)
