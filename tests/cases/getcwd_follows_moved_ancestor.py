#!/usr/bin/env python3
"""An idle process of uid 1000 has its working directory on a mount with --squash-root. Another site moves an ancestor into new
private directories, and then renames one of those. Right outcome: after each move, the process has the new path."""

import subprocess
from pathlib import Path

from common import Cluster, Result, run_as_user, run_case, wait_until


def check_paths(work_directory: Path) -> Result:
    cluster, mount = Cluster(work_directory, "--sites 2 --shards 2 --wan none"), work_directory / "squashed"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", work_directory / "mount.log", mount)

    def change_tree(script: str) -> None:
        run_as_user(1000, "sh", "-ec", f"umask 077; {script}", cwd=cluster.get_mount("munich"))
        cluster.sync_sites()

    change_tree("mkdir -p old/project/build")
    process = subprocess.Popen(["env", "-C", mount / "old/project/build", "sleep", "60"], user=1000, group=1000)
    link = Path(f"/proc/{process.pid}/cwd")
    for script, expected in (
        ("true", "old/project/build"),
        ("mkdir -p new/inner; mv old/project new/inner/moved", "new/inner/moved/build"),
        ("mv new renamed", "renamed/inner/moved/build"),
    ):
        change_tree(script)
        if not wait_until(lambda expected=expected: link.readlink() == mount / expected, 10):
            return Result(False, f"after `{script}` the path is {link.readlink()}")
    process.kill()
    return Result(True, "the path has followed both moves")


run_case(check_paths, needs_root=True)
