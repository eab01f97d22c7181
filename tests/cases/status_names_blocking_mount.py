#!/usr/bin/env python3
"""The disks for chunks are full. A process keeps a file open with an edit that cannot be saved, and a second mount appends to
that file. Right outcome: `status` names the first mount and the inode, but not before the second writer waits."""

import os
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, wait_until
from unsavable_files import fill_chunk_disk, start_cluster_with_chunk_disk, start_editor


def append_line(path: Path) -> None:
    with path.open("ab", buffering=0) as file:
        file.write(b"line\n")


def check_status(work_directory: Path) -> Result:
    cluster = start_cluster_with_chunk_disk(work_directory, "--mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "database" for index in range(2))
    path.write_bytes(b"old")
    inode = path.stat().st_ino
    fill_chunk_disk(cluster)
    start_editor(path, 0)
    assert not cluster.get_status()["sites"][0]["blocking_holders"], "a holder is named although nobody waits"
    PROCESS_CONTEXT.Process(target=append_line, args=(other_path,)).start()
    expected = f"{os.uname().nodename}:{path.parent} (inode {inode}, for "
    is_named = wait_until(lambda: expected in " ".join(cluster.run_admin("status").stdout.split()), 25)
    return Result(is_named, f"{expected=} holders={cluster.get_status()['sites'][0]['blocking_holders']}")


run_case(check_status, needs_root=True)
