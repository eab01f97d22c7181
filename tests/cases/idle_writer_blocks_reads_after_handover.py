#!/usr/bin/env python3
"""A program has a file of a fileset open with `O_RDWR`, and is idle. The fileset is handed over to another site. Another user of the same mount
then runs `cat`, and loads from a read-only mapping. A second file is opened with `O_RDWR` after the handover, beside a reader, if that is permitted.
Control: the handles have `O_WRONLY`. Right outcome: all reads return the content."""

import contextlib
import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_as_user, run_case, run_command

READER_UID = 1001
CONTENT = "a" * 100_000
LOAD_PROGRAM = "import mmap, os, sys; print(mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)[:].decode(), end='')"


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    fileset, flags = cluster.get_mount("austin") / "project", os.O_WRONLY if IS_CONTROL else os.O_RDWR
    paths = [fileset / "opened-before", fileset / "opened-after"]
    run_command(BINARY, "fileset", "create", fileset)
    run_command(BINARY, "fileset", "set", fileset, "--writer", "austin")
    for path in paths:
        path.write_text(CONTENT)
    os.open(paths[0], flags)
    run_command(BINARY, "fileset", "set", fileset, "--writer", "munich")
    os.open(paths[1], os.O_RDONLY)
    with contextlib.suppress(OSError):
        os.open(paths[1], flags)
    failures = []
    for path in paths:
        for command in ["cat"], ["/usr/bin/python3", "-c", LOAD_PROGRAM]:
            process = run_as_user(READER_UID, *command, path, check=False)
            if process.stdout != CONTENT:
                failures.append(f"{path.name}: {command[0]} has status {process.returncode} {process.stdout[-22:]}")
    return Result(not failures, "; ".join(failures) or "all reads returned the content")


run_case(check_reads, commands=["cat", "/usr/bin/python3"], needs_root=True)
