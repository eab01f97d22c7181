#!/usr/bin/env python3
"""A node with two further disks is killed shortly after its first writes. One of the disks fails, the node restarts without
it, and more files are saved. The disk is then repaired. Right outcome: the node starts with it, and each file is intact."""

import os
from pathlib import Path

from common import MIB, Cluster, Result, run_case

NODE = "austin-0"


def check_start(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1")
    disks = [work_directory / f"disk-{index}" for index in range(2)]
    cluster_file, line = cluster.directory / "cluster.toml", f'name = "{NODE}"\n'
    cluster.stop_node(NODE)
    setting = f"chunk_directories = {[str(disk / 'pandofs') for disk in disks]}\n"
    cluster_file.write_text(cluster_file.read_text().replace(line, line + setting))
    contents: dict[Path, bytes] = {}

    def save_files() -> None:
        cluster.run_dev("node start", NODE)
        for _ in range(6):
            path = cluster.get_mount("austin") / str(len(contents))
            contents[path] = os.urandom(4 * MIB)
            path.write_bytes(contents[path])
        cluster.run_dev("node kill", NODE)

    save_files()
    for disk in disks:
        # A file in place of the mount point fails each call with ENOTDIR.
        detached = disk.rename(work_directory / "detached")
        disk.touch()
        save_files()
        disk.unlink()
        detached.rename(disk)
        save_files()
    return Result(all(path.read_bytes() == content for path, content in contents.items()), f"{len(contents)} files")


run_case(check_start)
