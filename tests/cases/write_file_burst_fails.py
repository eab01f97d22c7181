#!/usr/bin/env python3
"""One client starts 30,000 `write_file` calls for different files of one byte at once, on a healthy site.
Control: the same calls, 256 at a time. Right outcome: the calls beyond 4,096 wait, and all succeed.

The program is the case `write-file-burst` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "write-file-burst", timeout=150, check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
