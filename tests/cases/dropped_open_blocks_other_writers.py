#!/usr/bin/env python3
"""A client drops the future of `open_file` for writing, as a timeout does, and keeps running. Another client writes the
file 2 s later. Control: the first client awaits the open, and drops the `File`.
Right outcome: the write takes under 3 s, because no client has the file open.

The program is the case `dropped-open` of library-races.rs, which must be built as an example beside library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program().with_name("library-races")
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --wan none")
    process = run_command(program, cluster.directory, "dropped-open", check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
