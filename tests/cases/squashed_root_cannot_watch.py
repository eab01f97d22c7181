#!/usr/bin/env python3
"""On a mount with --squash-root, root calls `inotify_add_watch` and `access` on a file of mode 0600 and on a directory of mode 0700, which
belong to uid 1000. Control: uid 65534, to which root is squashed, makes the calls. Right outcome: all are denied.

With DIRECTORY_MODE=711, every user may search the directory. With PID_NAMESPACE=1, the mount cannot see the caller."""

import ctypes
import os
import subprocess
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, wait_until

IN_ALL_EVENTS = 0xFFF


def check_calls(work_directory: Path) -> Result:
    cluster, mount, libc = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "squashed", ctypes.CDLL(None)
    mount.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--squash-root", "--foreground", mount]
    prefix = ["unshare", "--pid", "--fork"] if os.environ.get("PID_NAMESPACE") == "1" else []
    subprocess.Popen(prefix + command, stderr=subprocess.DEVNULL)
    assert wait_until(mount.is_mount, 20)
    run_as_user(1000, "sh", "-ec", f"umask 077; touch file; mkdir -m {os.environ.get('DIRECTORY_MODE', '700')} directory", cwd=mount)
    if IS_CONTROL:
        os.setuid(65534)
    watcher, allowed_calls = libc.inotify_init(), []
    assert watcher >= 0
    for name in "file", "directory":
        if libc.inotify_add_watch(watcher, bytes(mount / name), IN_ALL_EVENTS) >= 0:
            allowed_calls.append(f"watch {name}")
        if os.access(mount / name, os.R_OK):
            allowed_calls.append(f"access {name}")
    return Result(not allowed_calls, f"{allowed_calls=}")


run_case(check_calls, commands=["unshare"], needs_root=True)
