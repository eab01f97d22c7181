#!/usr/bin/env python3
"""austin is backed up while its nodes are paused; after a restart, munich would refuse the backup at once.
munich is cut off, and austin saves a file that reaches bengaluru. austin-2 hangs, the
other two nodes are restored, and the operator runs `node accept-loss austin-2`. austin now reaches only munich, and holds its writes.
austin-2 then continues, and discards its shards. Control: it is restarted instead.
Right outcome: austin is refused, munich merges nothing of austin's second history, or all sites converge."""

import errno
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

NODES = [f"austin-{index}" for index in range(3)]


def check_history(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 1")
    austin, munich, bengaluru = map(cluster.get_mount, ["austin", "munich", "bengaluru"])
    cluster.sync_sites()
    for node in NODES:
        cluster.run_dev("node pause", node)
    for node in NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    for node in NODES:
        cluster.run_dev("node resume", node)
    time.sleep(5)
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "first").write_text("first")
    assert wait_until((bengaluru / "first").exists, 30)

    cluster.run_dev("node pause", NODES[2])
    for node in NODES[:2]:
        cluster.run_dev("node kill", node)
        cluster.run_dev("node wipe", node)
        run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)
    cluster.run_dev("partition", "bengaluru")
    for node in NODES[:2]:
        cluster.run_dev("node start", node)
    time.sleep(8)
    cluster.run_admin("node accept-loss", NODES[2])

    mount = work_directory / "new-mount"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--log-file", work_directory / "mount.log", mount)
    try:
        (mount / "second").write_text("second")
    except OSError as error:
        return Result(error.errno == errno.EROFS and not (munich / "second").exists(), f"austin refuses the write: {error}")
    assert not wait_until((munich / "second").exists, 5)
    if IS_CONTROL:
        cluster.run_dev("node kill", NODES[2])
    cluster.run_dev("node start" if IS_CONTROL else "node resume", NODES[2])
    if not wait_until((munich / "second").exists, 20):
        return Result(True, "munich has merged nothing")
    cluster.run_dev("heal")
    time.sleep(35)
    listings = [sorted(os.listdir(path)) for path in (mount, munich, bengaluru)]
    verdict, is_synced = cluster.get_status()["verdict"], cluster.sync_sites(20, check=False)
    return Result(listings[1] == listings[2], f"35 s after the heal: {listings=} {verdict=} {is_synced=}")


run_case(check_history)
