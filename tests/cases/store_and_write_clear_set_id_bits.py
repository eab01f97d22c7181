#!/usr/bin/env python3
"""An unprivileged user stores to a mapping of a file with mode 6777, and writes to it, in several orders. Control: tmpfs.
Right outcome: the set-id bits are cleared exactly if there was a write, also if another mount has set them since the `open`."""

import mmap
import os
import stat
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command


def check_modes(work_directory: Path) -> Result:
    if IS_CONTROL:
        first = second = work_directory / "tmpfs"
        first.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "nosuid", "tmpfs", first)
    else:
        cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
        first, second = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
    faults = []
    for name in "chmod-store", "store-chmod", "chmod-store-write", "chmod-write-store", "chmod-store-write-store":
        (second / name).write_text("old")
        (second / name).chmod(0o666)
        os.seteuid(1002)
        with (first / name).open("r+b", buffering=0) as file, mmap.mmap(file.fileno(), 3) as mapping:
            for step in name.split("-"):
                os.seteuid(0 if step == "chmod" else 1002)
                if step == "chmod":
                    (second / name).chmod(0o6777)
                elif step == "store":
                    mapping[1] += 1
                else:
                    file.write(b"x")
            mapping.flush()
        os.seteuid(0)
        mode = stat.S_IMODE((second / name).stat().st_mode)
        if mode != (0o777 if "write" in name else 0o6777):
            faults.append(f"{name}: {mode=:o}")
    return Result(not faults, str(faults))


run_case(check_modes, needs_root=True)
