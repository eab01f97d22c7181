#!/usr/bin/env python3
"""munich is cut off. austin is backed up while stopped, resumed, and saves `first`, which reaches bengaluru. austin is then restored and resumed
again, and saves `second`, which reaches munich. The partition heals, and the operator follows the runbook. Control: austin is not restored.
Right outcome: `status` and `sync` fail and name the refused sites, no site has merged both histories, and the repair leaves both files."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

NODES = [f"austin-{index}" for index in range(3)]


def resume_and_save(cluster: Cluster, mount: Path, name: str, peer: str) -> None:
    for node in NODES:
        cluster.run_dev("node start", node)
    cluster.run_admin("site resume", "austin", "--timeout", 30)
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--log-file", f"{mount}.log", mount)
    (mount / name).write_text(name)
    run_command("fusermount3", "-u", mount)
    assert wait_until((cluster.get_mount(peer) / name).exists, 30), f"{peer} has not received {name}"


def list_refused_sites(cluster: Cluster) -> set[str]:
    return {name for site in cluster.get_status()["sites"] for name in site["restored_sites"] or []}


def check_repair(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 1")
    munich, bengaluru = map(cluster.get_mount, ["munich", "bengaluru"])
    cluster.run_dev("partition", "munich")
    for node in NODES:
        cluster.stop_node(node)
    for node in NODES:
        run_command("cp", "-a", "--sparse=always", cluster.directory / "data" / node, work_directory / node)
    resume_and_save(cluster, work_directory / "first-mount", "first", "bengaluru")
    for node in NODES:
        cluster.run_dev("node kill", node)
    for node in [] if IS_CONTROL else NODES:
        cluster.run_dev("node wipe", node)
        run_command("cp", "-aT", work_directory / node, cluster.directory / "data" / node)
    cluster.run_dev("partition", "bengaluru")
    resume_and_save(cluster, work_directory / "second-mount", "second", "munich")
    cluster.run_dev("heal")
    if not IS_CONTROL:
        wait_until(lambda: list_refused_sites(cluster) == {"austin", "munich"}, 30)
        refused_sites, listings = list_refused_sites(cluster), [os.listdir(mount) for mount in (munich, bengaluru)]
        sync = run_command(BINARY, "sync", bengaluru, "--to", "munich", "--timeout", 10, check=False)
        if refused_sites != {"austin", "munich"} or listings != [["second"], ["first"]] or "munich was restored" not in sync.stdout:
            return Result(False, f"{refused_sites=}, {listings=}; sync: {sync.stdout}")
        run_command("cp", "-a", munich / "second", bengaluru)
        cluster.run_admin("site retire", "austin", "munich", timeout=90)
    cluster.sync_sites()
    cluster.run_admin("fsck")
    contents = {path.name: path.read_text() for path in bengaluru.iterdir()}
    return Result(contents == {"first": "first", "second": "second"}, f"{contents=}")


run_case(check_repair)
