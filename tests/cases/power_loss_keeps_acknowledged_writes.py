#!/usr/bin/env python3
"""Each node has an ext4 image of its own. While several threads save files by `fsync` and rename, all three file systems are shut down
without a flush of their journals, which drops what was not synchronized, and the nodes are killed. That is done twice.
Control: the nodes are only killed. Right outcome: a new mount has every acknowledged file, and `fsck` passes."""

import contextlib
import fcntl
import itertools
import os
import random
import signal
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, MissingRequirementError, Result, find_processes, run_case, run_command, wait_until
from manual_cluster import ManualCluster

NODES = [f"austin-{index}" for index in range(3)]
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
THREAD_COUNT, ROUND_COUNT, FILES_PER_ROUND = 8, 2, 150
# Inline, and in chunks.
FILE_SIZES = 3000, 3000, 200_000


def generate_content(name: str) -> bytes:
    generator = random.Random(name)
    return generator.randbytes(generator.choice(FILE_SIZES))


def shut_down_file_system(mount_point: Path) -> None:
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
    os.close(descriptor)


def check_writes(work_directory: Path) -> Result:
    data_directory = work_directory / "authority" / "data"
    acknowledged_names: list[str] = []

    def mount_disk(node: str) -> None:
        if run_command("mount", "-o", "loop", work_directory / f"{node}.img", data_directory / node, check=False).returncode != 0:
            raise MissingRequirementError("cannot mount a loop device")

    for node in NODES:
        (data_directory / node).mkdir(parents=True)
        run_command("truncate", "--size", "4G", work_directory / f"{node}.img")
        run_command("mkfs.ext4", "-q", work_directory / f"{node}.img")
        mount_disk(node)
        (data_directory / node / "lost+found").rmdir()
    cluster = ManualCluster(work_directory, ["austin"], settings="data_shard_count = 2\n[tuning]\nwrite_buffer_mib = 1")
    mount = cluster.get_mount("austin")

    def save_files(directory: int) -> None:
        """Ends with the mount."""
        with contextlib.suppress(OSError):
            (mount / str(directory)).mkdir()
            for index in itertools.count():
                name = f"{directory}/{index}"
                with open(mount / f"{name}.new", "wb") as file:
                    file.write(generate_content(name))
                    file.flush()
                    os.fsync(file.fileno())
                (mount / f"{name}.new").rename(mount / name)
                acknowledged_names.append(name)

    for round_index in range(ROUND_COUNT):
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            executor.map(save_files, range(round_index * THREAD_COUNT, (round_index + 1) * THREAD_COUNT))
            required_count = len(acknowledged_names) + FILES_PER_ROUND
            has_load = wait_until(lambda count=required_count: len(acknowledged_names) >= count, 60)  # type: ignore[misc]
            for node in [] if IS_CONTROL else NODES:
                shut_down_file_system(data_directory / node)
            cluster.stop_sites("austin", signal_number=signal.SIGKILL)
            for pid, arguments in find_processes(work_directory).items():
                if "mount" in arguments:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
        assert has_load, f"only {len(acknowledged_names)} files were saved"
        cluster.unmount_sites("austin")
        for node in NODES:
            assert wait_until(lambda path=data_directory / node: run_command("umount", path, check=False).returncode == 0, 30)  # type: ignore[misc]
            mount_disk(node)
        cluster.start_sites("austin")
        assert cluster.wait_until_healthy(), cluster.get_status()["summary"]
        cluster.mount_site("austin")
    lost_names = [name for name in acknowledged_names if not (mount / name).exists() or (mount / name).read_bytes() != generate_content(name)]
    check = cluster.run_admin("fsck", check=False)
    return Result(not lost_names and check.returncode == 0, f"{len(acknowledged_names)} acknowledged, {lost_names=}; fsck: {check.stdout[:200]}")


run_case(check_writes, commands=["mkfs.ext4"], needs_root=True)
