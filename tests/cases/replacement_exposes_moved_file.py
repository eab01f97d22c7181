#!/usr/bin/env python3
"""austin moves `public/notes` to `private/notes`, a directory of mode 700, and creates a new `public/notes`. munich appends
to the file meanwhile. After convergence, austin appends a secret to `private/notes`.
Control: the file is moved to `private/draft`.
Right outcome: another user cannot read the secret."""

import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case

OTHER_UID = 2002


def check_moved_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    target = austin / "private" / ("draft" if IS_CONTROL else "notes")
    (austin / "public").mkdir()
    (austin / "private").mkdir(0o700)
    (austin / "public/notes").write_text("one\n")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    (austin / "public/notes").rename(target)
    (austin / "public/notes").write_text("withdrawn\n")
    with open(munich / "public/notes", "a") as file:
        file.write("line of munich\n")
    time.sleep(0.5)
    cluster.run_dev("heal")
    cluster.sync_sites()
    with open(target, "a") as file:
        file.write("secret\n")
    cluster.sync_sites()
    output = run_as_user(OTHER_UID, "grep", "-rs", "secret", ".", cwd=munich, check=False).stdout
    return Result(not output, f"the moved file has {target.stat().st_nlink} links; uid {OTHER_UID} reads {output!r}")


run_case(check_moved_file, needs_root=True)
