"""Sites of three nodes, each of which has the chunk directory `disks/NODE/pandofs` in the work directory."""

import fcntl
import os
import struct
from collections.abc import Mapping, Sequence
from pathlib import Path

from common import MIB, run_command
from manual_cluster import ManualCluster

NODES = [f"austin-{index}" for index in range(3)]
LOOP_SET_STATUS64, LOOP_GET_STATUS64 = 0x4C04, 0x4C05
LOOP_INFO_BYTES, SIZE_LIMIT_OFFSET = 232, 32
SECTOR_BYTES = 512


class ChunkDiskCluster(ManualCluster):
    def __init__(self, work_directory: Path, sites: Sequence[str] = ("austin",)) -> None:
        super().__init__(work_directory, sites)

    def format_site(self, site: str) -> str:
        text = super().format_site(site)
        for node in self.node_names[site]:
            name_key = f'name = "{node}",'
            text = text.replace(name_key, f'{name_key} chunk_directories = ["{self.work_directory}/disks/{node}/pandofs"],')
        return text

    def save_files(self, prefix: str, file_count: int) -> dict[Path, bytes]:
        contents = {self.get_mount("austin") / f"{prefix}-{index}": os.urandom(MIB // 4) for index in range(file_count)}
        for path, content in contents.items():
            path.write_bytes(content)
        return contents

    def list_problems(self) -> list[str]:
        return [problem["description"] for problem in self.get_status()["problems"]]


def find_unreadable_file(contents: Mapping[Path, bytes]) -> str | None:
    """Returns the name of the first file whose read fails or differs from `contents`."""
    for path, content in contents.items():
        try:
            if path.read_bytes() != content:
                return path.name
        except OSError as error:
            return f"{path.name} ({error.strerror})"
    return None


def create_loop_disks(work_directory: Path) -> None:
    """Gives each node an ext4 chunk disk of 4 GiB, and a data directory of 1 GiB, so that most chunks go to the former."""
    for node in NODES:
        image, mount_point = work_directory / f"{node}.img", work_directory / "disks" / node
        data_directory = work_directory / "authority" / "data" / node
        for directory in mount_point, data_directory:
            directory.mkdir(parents=True)
        run_command("truncate", "--size", "4G", image)
        run_command("mkfs.ext4", "-q", image)
        run_command("mount", "-o", "loop", image, mount_point)
        run_command("mount", "-t", "tmpfs", "-o", "size=1G", "tmpfs", data_directory)


def set_disk_failure(work_directory: Path, node: str, is_failing: bool) -> None:
    """A failing loop device is limited to one sector, so that all other I/O gives EIO. Its image does not change."""
    descriptor = os.open(run_command("findmnt", "-no", "SOURCE", work_directory / "disks" / node).stdout.strip(), os.O_RDONLY)
    loop_info = bytearray(LOOP_INFO_BYTES)
    fcntl.ioctl(descriptor, LOOP_GET_STATUS64, loop_info)
    struct.pack_into("Q", loop_info, SIZE_LIMIT_OFFSET, SECTOR_BYTES if is_failing else 0)
    fcntl.ioctl(descriptor, LOOP_SET_STATUS64, bytes(loop_info))
    os.close(descriptor)
