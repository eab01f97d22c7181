#!/usr/bin/env python3
"""During a partition, austin creates and deletes the snapshot `backup`, and munich then creates one of that name. After the
partition, munich creates `backup` again if that name is free there. Control: austin does not delete its snapshot until both have merged.
Right outcome: after `sync`, each name refers to the same snapshot at both sites."""

from pathlib import Path

from common import BINARY, IS_CONTROL, Cluster, Result, run_case, run_command


def read_snapshot_states(mount: Path) -> dict[str, str]:
    return {path.name: (path / "state").read_text() for path in sorted((mount / ".snapshot").iterdir())}


def check_names(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (munich / "state").write_text("old")
    cluster.sync_sites()
    cluster.run_dev("partition", "munich")
    run_command(BINARY, "snapshot", "create", "backup", cwd=austin)
    if not IS_CONTROL:
        run_command(BINARY, "snapshot", "delete", "backup", cwd=austin)
    run_command(BINARY, "snapshot", "create", "backup", cwd=munich)
    cluster.run_dev("heal")
    cluster.sync_sites()
    if IS_CONTROL:
        run_command(BINARY, "snapshot", "delete", "backup", cwd=austin)
    (munich / "state").write_text("new")
    cluster.sync_sites()
    run_command(BINARY, "snapshot", "create", "backup", cwd=munich, check=False)
    cluster.sync_sites()
    austin_states, munich_states = read_snapshot_states(austin), read_snapshot_states(munich)
    return Result(austin_states == munich_states, f"{austin_states=}, {munich_states=}")


run_case(check_names)
