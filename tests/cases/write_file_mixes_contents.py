#!/usr/bin/env python3
"""Two tasks of a client call `write_file` on one path, with "AAAAAAAAAA" and "BB", while a third task creates unrelated
files of 150 MiB. Another client reads the path. Control: no large files.
Right outcome: every read returns one of the two contents, never a mixture or an empty file.

The program is the case `concurrent-write-file` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "concurrent-write-file", timeout=150, check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
