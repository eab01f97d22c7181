#!/usr/bin/env python3
"""A task replaces "old" by "new" with `write_file`, and drops the future as a timeout would, while another task of its
client creates files of 150 MiB. After each drop, another client reads the file. Control: no large files.
Right outcome: the file has the old or the new content.

The program is the case `dropped-write-file` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "dropped-write-file", timeout=150, check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
