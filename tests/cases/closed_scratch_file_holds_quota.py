#!/usr/bin/env python3
"""A job uses one unlinked scratch file of 6 MiB after another, under a quota of 10 MiB. It closes each before it creates the next.
Control: it unlinks each file after the `close`.
Right outcome: no write fails."""

import errno
import os
import time
from pathlib import Path

from common import BINARY, IS_CONTROL, MIB, Cluster, Result, run_case, run_command


def check_scratch_files(work_directory: Path) -> Result:
    fileset = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin") / "project"
    run_command(BINARY, "fileset", "create", fileset)
    run_command(BINARY, "fileset", "set", fileset, "--quota-bytes", 10 * MIB)
    path, block, accepted_counts = fileset / "scratch", os.urandom(MIB), []
    for _ in range(5):
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_EXCL)
        if not IS_CONTROL:
            path.unlink()
        accepted_counts.append(0)
        try:
            for _ in range(6):
                accepted_counts[-1] += os.write(descriptor, block) // MIB
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
        os.close(descriptor)
        path.unlink(missing_ok=True)
        # The kernel sends RELEASE after `close` has returned.
        time.sleep(0.2)
    return Result(accepted_counts == [6] * 5, f"MiB before EDQUOT: {accepted_counts}")


run_case(check_scratch_files, needs_root=True)
