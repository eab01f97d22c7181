#!/usr/bin/env python3
"""A job keeps a file open while its fileset is handed to another site, which overwrites the file, and back. It then writes one byte without a lock.
Right outcome: the byte is written to the other site's version, or the job gets an error. There is no conflict copy."""

import contextlib
from pathlib import Path

from common import BINARY, Cluster, Result, run_case, run_command


def check_handover(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_command(BINARY, "fileset", "create", austin / "a")
    (austin / "a/file").write_text("first")
    expected = "newer"
    with contextlib.suppress(OSError):
        with (austin / "a/file").open("r+b", buffering=0) as file:
            run_command(BINARY, "fileset", "set", austin / "a", "--writer", "munich")
            (munich / "a/file").write_text("newer")
            run_command(BINARY, "fileset", "set", munich / "a", "--writer", "austin")
            file.write(b"X")
        expected = "Xewer"
    cluster.sync_sites()
    files = {path.name: path.read_text() for path in munich.glob("a/*")}
    return Result(files == {"file": expected}, f"{files=}")


run_case(check_handover, needs_root=True)
