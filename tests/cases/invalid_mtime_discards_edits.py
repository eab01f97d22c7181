#!/usr/bin/env python3
"""A client appends to a file, calls `set_attributes` with an mtime of 1,000,000,000 nanoseconds, creates an unrelated
directory, and closes the file. Control: `sync` before `set_attributes`.
Right outcome: only `set_attributes` fails, with no effect, and the append is saved.

The program is the case `invalid-mtime` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "invalid-mtime", timeout=150, check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
