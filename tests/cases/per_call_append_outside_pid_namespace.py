#!/usr/bin/env python3
"""A mount's process runs in a PID namespace of its own. A logger outside it opens a log. Another mount appends a line and
closes. The logger then appends with RWF_APPEND. Control: the mount shares the namespace. Right outcome: both lines."""

import os
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, wait_until


def check_content(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    mount_point, other_path = work_directory / "container", cluster.get_mount("austin") / "log"
    mount_point.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", mount_point]
    subprocess.Popen(([] if IS_CONTROL else ["unshare", "--pid", "--fork"]) + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount_point.is_mount, 20)
    with (mount_point / "log").open("wb", buffering=0) as log, other_path.open("ab", buffering=0) as other_log:
        other_log.write(b"one\n")
        if os.environ.get("IS_UNSAVED") != "1":
            other_log.close()
        os.pwritev(log.fileno(), [b"two\n"], 0, os.RWF_APPEND)
    content = other_path.read_bytes()
    return Result(content == b"one\ntwo\n", f"content={content!r}")


run_case(check_content, commands=["unshare"], needs_root=True)
