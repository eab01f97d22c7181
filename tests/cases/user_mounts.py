"""Mounts by a user other than root."""

import os
import shutil
import subprocess
from pathlib import Path

from common import BINARY, Cluster, MissingRequirementError, wait_until

# `fusermount3` needs a user with a name.
USER_ID = 65534


def start_user_mount(cluster: Cluster, *command_prefix: str) -> tuple[Path, subprocess.Popen[bytes]]:
    """Returns the mount point and the process. That has no supplementary groups."""
    if Path("/dev/fuse").stat().st_mode & 0o006 != 0o006:
        raise MissingRequirementError("only root may open /dev/fuse")
    home_directory = cluster.directory.parent / "home"
    mount_point = home_directory / "mount"
    (home_directory / "certificates").mkdir(parents=True)
    mount_point.mkdir()
    os.chown(mount_point, USER_ID, USER_ID)
    for name in "cluster.toml", "certificates/authority.pem", "certificates/client.pem", "certificates/client.key":
        shutil.chown(shutil.copy(cluster.directory / name, home_directory / name), USER_ID)
    command = [*command_prefix, BINARY, "mount", "--foreground", "--cluster", home_directory, "--site", "austin", mount_point]
    with (home_directory / "mount.log").open("w") as log:
        process = subprocess.Popen(command, stderr=log, user=USER_ID, group=USER_ID, extra_groups=[], cwd="/")
    wait_until(lambda: process.poll() is not None or f" {mount_point} " in Path("/proc/mounts").read_text(), 30)
    if process.poll() is not None:
        raise RuntimeError(f"the mount exited with status {process.poll()}: {(home_directory / 'mount.log').read_text()}")
    return mount_point, process


def become_user(groups: list[int]) -> None:
    """Call in a child process."""
    os.setgroups(groups)
    os.setgid(USER_ID)
    os.setuid(USER_ID)
