#!/usr/bin/env python3
"""A service has an SQLite database open. The disks for chunks are full. Another user's shell redirects output to an unrelated file, and then
runs a `SELECT` on the database, which that user may only read. The disks get space again. Control: the shell has no redirection.
Right outcome: the service's connection still works."""

import sqlite3
from pathlib import Path

from common import IS_CONTROL, Result, run_as_user, run_case
from unsavable_files import EDIT_BYTES, OTHER_UID, fill_chunk_disk, start_cluster_with_chunk_disk

REDIRECTION = "true" if IS_CONTROL else f"printf '%0{EDIT_BYTES}d' 0 > output"
SCRIPT = f"{REDIRECTION}; sqlite3 -readonly database 'SELECT * FROM records'"


def check_service(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory)
    mount = cluster.get_mount("austin")
    connection = sqlite3.connect(mount / "database", isolation_level=None)
    connection.execute("CREATE TABLE records(value)")
    fill_chunk_disk(cluster)
    shell = run_as_user(OTHER_UID, "sh", "-c", SCRIPT, cwd=mount, check=False, start_new_session=True)
    (work_directory / "disk" / "filler").unlink()
    try:
        connection.execute("SELECT * FROM records").fetchall()
    except sqlite3.OperationalError as error:
        return Result(False, f"the service has {error=}; the shell has status {shell.returncode}")
    return Result(True, f"the shell has status {shell.returncode}")


run_case(check_service, commands=["sqlite3"], needs_root=True)
