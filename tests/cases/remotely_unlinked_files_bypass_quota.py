#!/usr/bin/env python3
"""A process writes six logs of 5 MiB under a quota of 10 MiB, and keeps them open. Another mount removes each log before the next one
starts. Control: the mount of the process removes them.
Right outcome: the open files hold at most a quarter more than the quota."""

import errno
import os
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command


def check_removed_logs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    fileset, other_view = (cluster.get_mount("austin", index) / "project" for index in (0, 0 if IS_CONTROL else 1))
    run_command(BINARY, "fileset", "create", fileset)
    run_command(BINARY, "fileset", "set", fileset, "--quota-bytes", 10 * MIB)
    byte_count = 0
    for index in range(6):
        descriptor = os.open(fileset / str(index), os.O_WRONLY | os.O_CREAT)
        try:
            for _ in range(5):
                byte_count += os.write(descriptor, os.urandom(MIB))
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
        os.fsync(descriptor)
        (other_view / str(index)).unlink()
    return Result(byte_count <= 12.5 * MIB, f"{byte_count // MIB} MiB accepted")


run_case(check_removed_logs, needs_root=True)
