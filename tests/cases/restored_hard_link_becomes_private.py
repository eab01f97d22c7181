#!/usr/bin/env python3
"""A file of mode 644 has the links a/f and b/f, in two public directories. munich overwrites it and is lost. No name, mode or
directory changes. Control: both links are in one directory.
Right outcome: after `site retire`, it has its old content and mode, so other users still read it."""

import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_as_user, run_case, wait_until


def check_mode(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_as_user(1001, "sh", "-ec", f"mkdir a b; echo old > a/f; ln a/f {'a/g' if IS_CONTROL else 'b/f'}", cwd=munich)
    cluster.sync_sites()
    (munich / "a/f").write_bytes(os.urandom(16 * MIB))
    (munich / "done").mkdir()
    assert wait_until((austin / "done").exists, 30)
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    cluster.run_admin("site retire", "munich", timeout=120)
    output = run_as_user(1002, "cat", austin / "a/f", check=False).stdout
    return Result(output == "old\n", f"mode={(austin / 'a/f').stat().st_mode:o}; {output[-30:]}")


run_case(check_mode, needs_root=True)
