#!/usr/bin/env python3
"""austin appends to a file in a private directory, and keeps it open. munich moves that file and a closed one to a public directory.
austin closes the file once the moves have arrived.
Right outcome: another user cannot read the append, but can read the closed file."""

import os
from pathlib import Path

from common import Result, run_as_user, run_case, wait_until
from exposure_races import OTHER_UID, start_cluster


def check_race(work_directory: Path) -> Result:
    cluster = start_cluster(work_directory, "echo old > private/open; echo published >> private/closed")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    descriptor = os.open(austin / "private/open", os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"confidential\n")
    # A child process would close its copy of the descriptor, which saves the file.
    for name in "open", "closed":
        (munich / "private" / name).rename(munich / "public" / name)
    assert wait_until(lambda: (austin / "public/closed").exists(), 30)
    os.close(descriptor)
    cluster.sync_sites()
    is_saved = "confidential" in (munich / "public/open").read_text()
    output = run_as_user(OTHER_UID, "cat", "open", "closed", cwd=munich / "public", check=False).stdout
    return Result(is_saved and "confidential" not in output and "published" in output, f"{is_saved=}, {output=}")


run_case(check_race, needs_root=True)
