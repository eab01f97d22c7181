#!/usr/bin/env python3
"""Another site deletes a file that a client has open. The client appends, starts `sync`, drops that future as a timeout
would, and closes the file. It repeats this for each suspension point of `sync`. Control: `sync` runs to its end.
Right outcome: the file is back with its mode, and has the append once.

The program is the case `dropped-sync` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 2 --wan none")
    process = run_command(program, cluster.directory, "dropped-sync", timeout=150, check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
