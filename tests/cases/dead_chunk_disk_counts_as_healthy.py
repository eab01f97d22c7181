#!/usr/bin/env python3
"""The chunk disks of austin-0 and then austin-1 fail all I/O. They are full, and other disks take the writes, so only reads meet the errors.
An operator waits for a healthy `status`, and stops austin-2 after `node ok-to-stop`. Control: no disk fails.
Right outcome: `status` or `ok-to-stop` still reports the disks, or the nodes have copied their chunks again, so all files stay readable."""

import itertools
from pathlib import Path

from chunk_disk_cluster import NODES, ChunkDiskCluster, create_loop_disks, find_unreadable_file, set_disk_failure
from common import IS_CONTROL, MIB, Result, reduce_free_space, run_case, wait_until


def check_status(work_directory: Path) -> Result:
    create_loop_disks(work_directory)
    cluster = ChunkDiskCluster(work_directory)
    contents = cluster.save_files("file", 200)
    cluster.run_admin("node ok-to-stop", NODES[0], "--timeout", 40)

    for node in NODES:
        reduce_free_space(work_directory / "disks" / node, 100 * MIB)
    cluster.unmount_sites("austin")
    cluster.mount_site("austin")

    def get_error_count(node_index: int) -> int:
        return int(cluster.get_status()["sites"][0]["nodes"][node_index]["disk_health"]["error_count"])

    paths, error_counts = iter(contents), []
    for index, node in enumerate(NODES[:2]):
        set_disk_failure(work_directory, node, is_failing=not IS_CONTROL)
        for path in itertools.islice(paths, 30):
            assert path.read_bytes() == contents[path]
            if get_error_count(index) > 0:
                break
        error_counts.append(get_error_count(index))
        if not wait_until(lambda: not cluster.list_problems(), 68):
            return Result(not IS_CONTROL, f"reported: {cluster.list_problems()}")
    if (permission := cluster.run_admin("node ok-to-stop", NODES[2], "--timeout", 5, check=False)).returncode != 0:
        return Result(not IS_CONTROL, f"refused: {permission.stdout}")
    cluster.stop_nodes([NODES[2]])
    unreadable_file = find_unreadable_file(contents)
    return Result(unreadable_file is None, f"`status` was healthy after {error_counts=}; {unreadable_file=}")


run_case(check_status, commands=["mkfs.ext4", "findmnt"], needs_root=True)
