#!/usr/bin/env python3
"""A client polls `try_lock` once, awaits something else for 1 s, and drops the future, as `select!` does with the branch
that it does not choose. Control: it drops the future at once.
Right outcome: the lock is not taken, as the documentation of `try_lock` says, so another client gets it.

The program is the case `dropped-try-lock` of library-cases.rs."""

from pathlib import Path

from common import Cluster, Result, find_library_program, run_case, run_command


def check_program(work_directory: Path) -> Result:
    program = find_library_program()
    cluster = Cluster(work_directory, "--sites 1 --wan none")
    process = run_command(program, cluster.directory, "dropped-try-lock", timeout=150, check=False)
    return Result(process.returncode == 0, process.stdout)


run_case(check_program)
