#!/usr/bin/env python3
"""A mount at austin has the cluster file from before `site add haifa`, as the runbook allows. A job saves version 1 of a checkpoint of
64 MiB there and runs `sync`. While that waits, the job rewrites the file within 15 s. The link has 20 Mbit/s. When `sync` has
succeeded, austin is destroyed and retired. Control: the mount has the current cluster file.
Right outcome: haifa has all of version 1 or of version 2, because version 1 was saved before a `sync` that succeeded."""

import os
import shutil
import subprocess
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command

FILE_BYTES = 64 * MIB
WRITE_SECONDS = 15


def mount_austin(cluster: Cluster, work_directory: Path) -> Path:
    """`dev site add` restarts the cluster, so the earlier cluster file is derived from the current one."""
    client_directory, mount_point = work_directory / "client", work_directory / "mount"
    shutil.copytree(cluster.directory / "certificates", client_directory / "certificates")
    text = (cluster.directory / "cluster.toml").read_text()
    (client_directory / "cluster.toml").write_text(text if IS_CONTROL else text[: text.rindex("[[sites]]")])
    mount_point.mkdir()
    log_file = work_directory / "mount.log"
    run_command(BINARY, "mount", "--cluster", client_directory, "--site", "austin", "--log-file", log_file, mount_point)
    return mount_point


def rewrite_file(path: Path, content: bytes) -> None:
    with open(path, "wb", buffering=0) as file:
        for offset in range(0, len(content), MIB):
            file.write(content[offset : offset + MIB])
            time.sleep(WRITE_SECONDS * MIB / len(content))


def check_sync(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --wan-mbit 20")
    cluster.run_dev("site add", "haifa")
    path = mount_austin(cluster, work_directory) / "checkpoint"
    versions = [os.urandom(MIB), os.urandom(FILE_BYTES), os.urandom(FILE_BYTES)]
    path.write_bytes(versions[0])
    cluster.sync_sites()
    path.with_suffix(".tmp").write_bytes(versions[1])
    path.with_suffix(".tmp").rename(path)
    sync = subprocess.Popen([BINARY, "sync", path.parent, "--to", "haifa", "--timeout", "120"])
    time.sleep(3)
    rewrite_file(path, versions[2])
    if sync.wait() != 0:
        return Result(False, "sync failed")
    cluster.kill_nodes(["austin-0", "austin-1", "austin-2"])
    report = cluster.run_admin("site retire", "austin", timeout=90).stdout
    content = (cluster.get_mount("haifa") / "checkpoint").read_bytes()
    return Result(content in versions[1:], f"sync succeeded; haifa has {len(content)} of {FILE_BYTES} bytes; site retire: {report}")


run_case(check_sync)
