#!/usr/bin/env python3
"""munich is stopped, and its node certificates are revoked at austin. Its nodes and a new mount then start from cluster
directories that were exported before. munich is cut off. Control: the mount's directory is exported afterwards.
Right outcome: the mount refuses the nodes."""

import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command

NODES = [f"munich-{index}" for index in range(3)]


def check_mount(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 1")
    cluster.run_dev("partition", "munich")
    for node in NODES:
        cluster.run_dev("node kill", node)
        cluster.run_admin("certificate export", "--to", work_directory / node, f"node-{node}")
        (work_directory / node / "data").symlink_to(cluster.directory / "data")
    cluster.run_admin("certificate export", "--to", work_directory / "client", "client")
    cluster.run_admin("certificate revoke", *(f"node-{node}" for node in NODES), check=False)
    if IS_CONTROL:
        cluster.run_admin("certificate export", "--to", work_directory / "client", "client")
    for node in NODES:
        subprocess.Popen([BINARY, "server", "--node", node, "--cluster", work_directory / node], stderr=subprocess.DEVNULL)
    mount = work_directory / "new-mount"
    mount.mkdir()
    options = "--cluster", work_directory / "client", "--log-file", work_directory / "mount.log"
    result = run_command(BINARY, "mount", *options, "--site", "munich", mount, check=False)
    is_usable = result.returncode == 0 and run_command("touch", mount / "file", check=False).returncode == 0
    return Result(not is_usable, f"is_usable={is_usable}")


run_case(check_mount)
