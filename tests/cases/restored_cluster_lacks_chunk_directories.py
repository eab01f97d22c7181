#!/usr/bin/env python3
"""Nodes with `chunk_directories` are backed up as docs/migration.md says: all data directories are copied while all nodes are stopped.
All disks are then lost, and the cluster is restored by the runbook. Control: the backup includes the chunk directories.
Right outcome: all files are readable, or `restore node` refuses the backup or names `chunk_directories`."""

import shutil
from pathlib import Path

from chunk_disk_cluster import NODES, ChunkDiskCluster, find_unreadable_file
from common import IS_CONTROL, Result, run_case, run_command


def check_restore(work_directory: Path) -> Result:
    cluster = ChunkDiskCluster(work_directory)
    contents = cluster.save_files("file", 60)
    cluster.run_admin("node ok-to-stop", NODES[0], "--timeout", 40)
    cluster.unmount_sites("austin")
    cluster.stop_sites("austin")
    if not IS_CONTROL:
        shutil.rmtree(work_directory / "disks")

    old_directory, new_directory = cluster.directory, work_directory / "new-authority"
    cluster.run_admin("restore cluster", "--to", new_directory)
    cluster.directory = new_directory
    run_command("cp", "-a", old_directory / "data", new_directory / "data")
    restoration = cluster.run_admin("restore node", *NODES, check=False)
    if not IS_CONTROL and (restoration.returncode != 0 or "chunk_directories" in restoration.stdout):
        return Result(True, f"reported: {restoration.stdout}")
    cluster.start_sites("austin")
    cluster.wait_until_healthy()
    fsck_status = cluster.run_admin("fsck", check=False).returncode
    cluster.mount_site("austin")
    unreadable_file = find_unreadable_file(contents)
    return Result(unreadable_file is None, f"{fsck_status=}, {unreadable_file=}, {cluster.list_problems()}")


run_case(check_restore, needs_root=True)
