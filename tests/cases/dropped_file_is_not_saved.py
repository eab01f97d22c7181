#!/usr/bin/env python3
"""A program like the documented example appends a line, drops its `File` instead of closing it, and returns from
`run_with_router`. Control: it sleeps for 2 s before it returns.
Right outcome: the line is saved, as the documentation of `File` says.

The program is the case `dropped-file` of library-cases.rs."""

import time
from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "dropped-file", timeout=150, check=False)
    time.sleep(2)
    content = (cluster.get_mount("austin") / "file").read_bytes()
    return Result(content == b"passed\n", f"status={process.returncode} output={process.stdout!r} content={content!r}")


run_case(check_program)
