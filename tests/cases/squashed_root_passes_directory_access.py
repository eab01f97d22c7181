#!/usr/bin/env python3
"""On a mount with --squash-root, root calls `access` on a directory of uid 1000 with mode 0700.
Control: uid 65534, to which root is squashed, makes the call. Right outcome: it is denied."""

from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case


def check_access(work_directory: Path) -> Result:
    cluster, mount = Cluster(work_directory, "--sites 1 --shards 2"), work_directory / "squashed"
    mount.mkdir()
    cluster.run_admin("mount", "--site", "austin", "--squash-root", "--log-file", work_directory / "mount.log", mount)
    run_as_user(1000, "mkdir", "-m", "700", mount / "private")
    status = run_as_user(65534 if IS_CONTROL else 0, "test", "-r", mount / "private", check=False).returncode
    return Result(status == 1, f"`test -r` exited with {status=}")


run_case(check_access, needs_root=True)
