#!/usr/bin/env python3
"""One client keeps calling `write_file` on a path, while another removes and reads it. Control: nothing removes it.
Right outcome: each read finds no file or the whole content, because no reader sees a part of the change.

The program is the case `write-file-beside-removal` of library-races.rs, which must be built as an example beside library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program().with_name("library-races")
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --wan none")
    process = run_command(program, cluster.directory, "write-file-beside-removal", check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
