#!/usr/bin/env python3
"""A process has a file open. Another mount sets its mode to 6777. The process then writes, and calls `fstat` and `stat`.
Control: its own mount sets the mode. Right outcome: the set-id bits are cleared at once, unless root writes."""

import os
import stat
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_modes(work_directory: Path) -> Result:
    cluster, faults = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), []
    for uid, expected_mode in (1002, 0o777), (0, 0o6777):
        for flags in os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND:
            path, other_path = (cluster.get_mount("austin", index) / f"{uid}-{flags}" for index in range(2))
            other_path.write_text("old")
            other_path.chmod(0o666)
            os.seteuid(uid)
            descriptor = os.open(path, flags)
            os.seteuid(0)
            (path if IS_CONTROL else other_path).chmod(0o6777)
            os.seteuid(uid)
            os.write(descriptor, b"x")
            modes = [os.fstat(descriptor).st_mode, path.stat().st_mode]
            os.close(descriptor)
            os.seteuid(0)
            modes.append(other_path.stat().st_mode)
            if set(map(stat.S_IMODE, modes)) != {expected_mode}:
                faults.append(f"{uid=}, {flags=}: modes={list(map(oct, modes))}")
    return Result(not faults, str(faults))


run_case(check_modes, needs_root=True)
