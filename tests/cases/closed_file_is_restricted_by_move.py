#!/usr/bin/env python3
"""austin closes files in a private directory, with no edit left to save, and creates a marker after each. munich moves each file to a public
directory once it sees the marker. austin opens one of them again at once, writes it and keeps it open. Its mount is killed after the last marker.
Right outcome: only the file that is open again gets mode 600."""

import os
import signal
from pathlib import Path

from common import Cluster, Result, find_processes, run_case, wait_until

KINDS = ["synced", "empty", "ordered", "reopened", "killed"]


def write_file(path: Path, kind: str) -> None:
    with path.open("wb", buffering=0) as file:
        if kind != "empty":
            file.write(b"finished")
        if kind == "ordered":
            path.with_suffix(".log").mkdir()
        elif kind != "empty":
            os.fsync(file.fileno())


def check_modes(work_directory: Path) -> Result:
    os.umask(0o022)
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-rtt-ms 80")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    mount_pid = next(pid for pid, arguments in find_processes(cluster.directory).items() if arguments[1] == "mount" and str(austin) in arguments)
    (austin / "spool").mkdir(0o700)
    for kind in KINDS:
        path = austin / "spool" / kind
        write_file(path, kind)
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND) if kind == "reopened" else None
        path.with_suffix(".done").mkdir()
        if descriptor is not None:
            os.write(descriptor, b"confidential")
        assert wait_until((munich / f"spool/{kind}.done").exists, 30)
        if kind == "killed":
            os.kill(mount_pid, signal.SIGKILL)
        (munich / "spool" / kind).rename(munich / kind)
        if descriptor is not None:
            assert wait_until((austin / kind).exists, 30)
            os.close(descriptor)
    cluster.sync_sites()
    modes = {kind: f"{(munich / kind).stat().st_mode & 0o777:o}" for kind in KINDS}
    return Result(modes == {kind: "600" if kind == "reopened" else "644" for kind in KINDS}, f"{modes=}")


run_case(check_modes)
