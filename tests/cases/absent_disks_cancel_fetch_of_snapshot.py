#!/usr/bin/env python3
"""During a partition, austin saves files, takes a snapshot and deletes them. Its nodes restart without their chunk disks, as after a
power loss, and the partition heals. 50 s later, they restart with all disks, which are intact. Control: they have the disks throughout.
Right outcome: once `sync` has succeeded, munich can read its copy of the snapshot without austin."""

import time
from pathlib import Path

from chunk_disk_cluster import NODES, ChunkDiskCluster, find_unreadable_file
from common import BINARY, IS_CONTROL, Result, run_case, run_command

ABSENCE_SECONDS = 50
FETCH_SECONDS = 20


def check_snapshot(work_directory: Path) -> Result:
    # Most chunks go to the further disk, which has more space.
    for node in NODES:
        data_directory = work_directory / "authority" / "data" / node
        data_directory.mkdir(parents=True)
        run_command("mount", "-t", "tmpfs", "-o", "size=512M", "tmpfs", data_directory)
    cluster = ChunkDiskCluster(work_directory, ["austin", "munich"])
    austin, mount_points = cluster.get_mount("austin"), [work_directory / "disks" / node for node in NODES]
    cluster.sync_sites()
    cluster.cut_link("austin", "munich")
    contents = cluster.save_files("file", 10)
    run_command(BINARY, "snapshot", "create", "backup", cwd=austin)
    for path in contents:
        path.unlink()

    cluster.stop_sites("austin")
    # A read-only file system in place of each disk makes the nodes start without it.
    for mount_point in [] if IS_CONTROL else mount_points:
        run_command("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", mount_point)
    cluster.start_sites("austin")
    cluster.heal_links()
    time.sleep(ABSENCE_SECONDS)
    cluster.stop_sites("austin")
    if not IS_CONTROL:
        run_command("umount", *mount_points)
    cluster.start_sites("austin")
    cluster.wait_until_healthy()

    def read_snapshot(site: str) -> str | None:
        return find_unreadable_file({cluster.get_mount(site) / ".snapshot/backup" / path.name: contents[path] for path in contents})

    assert read_snapshot("austin") is None
    time.sleep(FETCH_SECONDS)
    cluster.sync_sites()
    status = cluster.get_status()
    cluster.stop_sites("austin")
    unreadable_file = read_snapshot("munich")
    return Result(unreadable_file is None, f"{status['verdict']}, potential_loss={status['sites'][0]['potential_loss']}, {unreadable_file=}")


run_case(check_snapshot, commands=["nft"], needs_root=True)
