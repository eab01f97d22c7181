#!/usr/bin/env python3
"""An editor at munich has a file open. austin overwrites it, and a viewer on the editor's mount reads that version, which makes
the editor's handle outdated. A racing write of bengaluru turns austin's version into a conflict copy, and a user at munich
keeps that with `conflicts resolve --keep this`. The editor then saves. Control: the user resolves nothing.
Right outcome: austin's version, which the editor has never read, is still in some file."""

import os
from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command, wait_until

AUSTIN_CONTENT, EDITOR_CONTENT = b"austin's work\n", b"the editor's text\n"


def check_versions(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 3 --shards 2 --mounts 2 --wan none")
    austin, munich, other_mount = cluster.get_mount("austin"), cluster.get_mount("munich"), cluster.get_mount("munich", 1)
    (austin / "notes").write_bytes(b"first\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "bengaluru")
    with open(munich / "notes", "r+b", buffering=0) as editor:
        with open(munich / "notes", "rb", buffering=0) as viewer:
            (austin / "notes").write_bytes(AUSTIN_CONTENT)
            assert wait_until(lambda: os.pread(viewer.fileno(), 100, 0) == AUSTIN_CONTENT, 20)
        (cluster.get_mount("bengaluru") / "notes").write_bytes(b"bengaluru\n")
        cluster.run_dev("heal")
        cluster.sync_sites()
        if not IS_CONTROL:
            (copy,) = other_mount.glob("notes.conflict-*")
            run_command(BINARY, "conflicts", "resolve", copy, "--keep", "this")
            assert (other_mount / "notes").read_bytes() == AUSTIN_CONTENT
        editor.write(EDITOR_CONTENT)
        os.fsync(editor)
    cluster.sync_sites()
    contents = [path.read_bytes() for path in sorted(austin.glob("notes*"))]
    return Result(AUSTIN_CONTENT in contents and EDITOR_CONTENT in contents, f"austin's files have {contents}")


run_case(check_versions)
