#!/usr/bin/env python3
"""Files are saved, and all nodes of the site are killed. Their chunk disks fail all I/O while the nodes start, as when a shared array
resets after a power loss, and work again less than a second later. No stored byte changes. The nodes are then restarted.
ABSENT=1: the nodes are stopped cleanly long after the saves, and run once without their disks first. Control: no disk fails.
Right outcome: every saved file is readable."""

import os
import signal
import time
from pathlib import Path

from chunk_disk_cluster import NODES, ChunkDiskCluster, create_loop_disks, find_unreadable_file, set_disk_failure
from common import IS_CONTROL, Result, run_case, run_command, wait_until

IS_ABSENT_FIRST = os.environ.get("ABSENT") == "1"
# Exceeds the interval between checkpoints of the chunk index.
CHECKPOINT_SECONDS = 7


def run_without_disks(cluster: ChunkDiskCluster) -> None:
    """A read-only file system in place of each disk makes the nodes start without it."""
    mount_points = [cluster.work_directory / "disks" / node for node in NODES]
    for mount_point in mount_points:
        run_command("mount", "-t", "tmpfs", "-o", "ro", "tmpfs", mount_point)
    cluster.start_sites("austin")
    time.sleep(CHECKPOINT_SECONDS)
    cluster.stop_sites("austin")
    run_command("umount", *mount_points)


def check_recovery(work_directory: Path) -> Result:
    create_loop_disks(work_directory)
    cluster = ChunkDiskCluster(work_directory)
    time.sleep(CHECKPOINT_SECONDS)
    contents = cluster.save_files("file", 20)
    if IS_ABSENT_FIRST:
        time.sleep(CHECKPOINT_SECONDS)
    cluster.stop_sites("austin", signal_number=signal.SIGTERM if IS_ABSENT_FIRST else signal.SIGKILL)
    cluster.unmount_sites("austin")
    if IS_ABSENT_FIRST:
        run_without_disks(cluster)

    for node in NODES:
        log_path = work_directory / "logs" / f"{node}.log"
        log_path.write_text("")
        set_disk_failure(work_directory, node, is_failing=not IS_CONTROL)
        cluster.start_node(node)
        wait_until(lambda log_path=log_path: "node started" in log_path.read_text(), 10)
        set_disk_failure(work_directory, node, is_failing=False)
    time.sleep(3)
    cluster.stop_sites("austin")
    cluster.start_sites("austin")
    cluster.wait_until_healthy()

    cluster.mount_site("austin")
    segment_count = len(list(work_directory.glob("disks/*/pandofs/chunks/*.segment")))
    unreadable_file = find_unreadable_file(contents)
    return Result(unreadable_file is None, f"{unreadable_file=}, {segment_count=}, {cluster.list_problems()}")


run_case(check_recovery, commands=["mkfs.ext4", "findmnt"], needs_root=True)
