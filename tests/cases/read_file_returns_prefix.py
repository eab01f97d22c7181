#!/usr/bin/env python3
"""One client replaces a file with versions of different lengths for 15 s. Another client, which has the file open, runs
`read_file` in four tasks and `lookup` of the same name in four. Control: all eight tasks run `read_file`.
Right outcome: every `read_file` returns a whole version.

The program is the case `read-file` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "read-file", timeout=150, check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
