"""Gives each node a disk with the full reserve."""

import shutil
from pathlib import Path

from common import Cluster, run_command


def move_to_loop_disks(cluster: Cluster, work_directory: Path) -> list[Path]:
    """Restarts `cluster` on ext4 images of 6 GiB, and returns their mount points."""
    cluster.run_dev("down")
    directories = sorted((cluster.directory / "data").iterdir())
    for directory in directories:
        # Over 4 GiB, so the reserve has its full size of 256 MiB. The image stays sparse.
        copy, image = directory.rename(work_directory / "copy"), work_directory / f"{directory.name}.img"
        directory.mkdir()
        run_command("truncate", "-s", "6G", image)
        run_command("mkfs.ext4", "-q", "-m", "0", image)
        run_command("mount", "-o", "loop,discard", image, directory)
        (directory / "lost+found").rmdir()
        run_command("cp", "-a", f"{copy}/.", directory)
        shutil.rmtree(copy)
    cluster.run_dev("up")
    return directories
