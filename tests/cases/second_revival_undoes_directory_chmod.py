#!/usr/bin/env python3
"""Austin keeps `project/first` and `project/second` open for appending. Munich runs `rm -r project`. A save to `first`
recreates `project`, and its owner runs `chmod 700 project`. Only then is a secret saved to `second`.

Control: `second` is also saved once before the `chmod`. Right outcome: both files are in `project`, and user 1001 cannot
read the secret."""

import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_as_user, run_case


def check_revived_directory(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    run_as_user(1000, "sh", "-c", "mkdir project; touch project/first project/second", cwd=austin)
    os.setegid(1000)
    os.seteuid(1000)
    first, second = (os.open(austin / "project" / name, os.O_WRONLY | os.O_APPEND) for name in ("first", "second"))
    os.seteuid(0)
    os.setegid(0)
    cluster.sync_sites()
    run_as_user(1000, "rm", "-r", munich / "project")
    cluster.sync_sites()
    for descriptor in (first, second) if IS_CONTROL else (first,):
        os.write(descriptor, b"public\n")
        os.fsync(descriptor)
    run_as_user(1000, "chmod", "700", austin / "project")
    os.write(second, b"secret\n")
    os.close(first)
    os.close(second)
    cluster.sync_sites()
    names = sorted(os.listdir(munich / "project"))
    readable_paths = run_as_user(1001, "grep", "-rls", "secret", cwd=munich, check=False).stdout.split()
    return Result(names == ["first", "second"] and not readable_paths, f"project={names}; user 1001 can read {readable_paths}")


run_case(check_revived_directory, needs_root=True)
