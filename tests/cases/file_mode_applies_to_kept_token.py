#!/usr/bin/env python3
"""A library client with squashed root looks up a file and keeps only its inode number. Root then makes the directory private.
Right outcome: as through an `O_PATH` descriptor, the client can open the file only for as long as the file's own mode allows it.

The program is the case `kept-token` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "kept-token", check=False)
    assert "open=" in process.stdout, process.stdout
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
