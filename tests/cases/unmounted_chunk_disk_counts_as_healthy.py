#!/usr/bin/env python3
"""The machines of a site reboot in turn, behind `node ok-to-stop`, and their chunk disks are not mounted afterwards. The nodes can write
to the mount points, as root can, or a user who has followed the advice to `chown` them. Files are saved. The site then restarts with
all disks mounted. Control: the disks stay mounted.
Right outcome: a node without its disk is reported or does not start, or else all saved files are readable at the end."""

from pathlib import Path

from chunk_disk_cluster import NODES, ChunkDiskCluster, find_unreadable_file
from common import IS_CONTROL, Result, run_case, run_command, wait_until


def mount_disk(work_directory: Path, node: str) -> None:
    for name in "volumes", "disks":
        (work_directory / name / node).mkdir(parents=True, exist_ok=True)
    run_command("mount", "--bind", work_directory / "volumes" / node, work_directory / "disks" / node)


def check_restart(work_directory: Path) -> Result:
    for node in NODES:
        mount_disk(work_directory, node)
    cluster = ChunkDiskCluster(work_directory)
    contents = cluster.save_files("old", 40)
    for node in NODES:
        cluster.run_admin("node ok-to-stop", node, "--timeout", 40)
        cluster.stop_nodes([node])
        if not IS_CONTROL:
            run_command("umount", work_directory / "disks" / node)
        cluster.start_node(node)
        if not wait_until(lambda: not cluster.list_problems(), 30):
            return Result(not IS_CONTROL, f"reported: {cluster.list_problems()}")
    contents |= cluster.save_files("new", 40)
    verdict = cluster.get_status()["verdict"]

    cluster.unmount_sites("austin")
    cluster.stop_sites("austin")
    for node in [] if IS_CONTROL else NODES:
        mount_disk(work_directory, node)
    cluster.start_sites("austin")
    cluster.wait_until_healthy()
    cluster.mount_site("austin")
    unreadable_file = find_unreadable_file(contents)
    return Result(unreadable_file is None, f"before the last restart {verdict=}; {unreadable_file=}, {cluster.list_problems()}")


run_case(check_restart, needs_root=True)
