#!/usr/bin/env python3
"""An ordinary user names a snapshot `retired-munich`. Munich then writes a file, and is lost and retired.
Right outcome: `.snapshot/retired-munich` is the state before the loss. The user's name may be refused."""

from pathlib import Path

from common import BINARY, Cluster, Result, run_as_user, run_case, run_command


def check_name(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin = cluster.get_mount("austin")
    run_as_user(1001, BINARY, "snapshot", "create", "retired-munich", austin, check=False)
    (cluster.get_mount("munich") / "file").write_text("saved")
    cluster.sync_sites()
    cluster.kill_nodes([f"munich-{index}" for index in range(3)])
    cluster.run_admin("site retire", "munich")
    has_file = (austin / ".snapshot/retired-munich/file").exists()
    return Result(has_file, f"{has_file=}, {run_command(BINARY, 'snapshot', 'list', austin).stdout}")


run_case(check_name, needs_root=True)
