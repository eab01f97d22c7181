#!/usr/bin/env python3
"""austin copies a file by `copy_file_range`: whole, to an unaligned offset over cached data, and from a source with unsaved edits. It then
deletes the source. Right outcome: both sites read the copies as on a local disk, and the mount neither reads nor writes the shared data."""

import os
import random
import re
from pathlib import Path

from common import MIB, Cluster, Result, find_processes, run_case, run_command

FILE_BYTES = 48 * MIB + 123


def copy_range(source: int, target: int, source_offset: int, target_offset: int, length: int) -> None:
    while count := os.copy_file_range(source, target, length, source_offset, target_offset):
        source_offset, target_offset, length = source_offset + count, target_offset + count, length - count


def run_copies(directory: Path) -> bytes:
    """Returns what the open target shows after the copy into it."""
    source = os.open(directory / "source", os.O_RDWR)
    whole, shifted, edited = (os.open(directory / name, os.O_RDWR | os.O_CREAT) for name in ("whole", "shifted", "edited"))
    copy_range(source, whole, 0, 0, 2 * FILE_BYTES)
    os.pwrite(shifted, b"x" * 2 * MIB, 0)
    os.pread(shifted, 2 * MIB, 0)
    copy_range(source, shifted, MIB - 5, 77, 40 * MIB + 9)
    shown = os.pread(shifted, 2 * MIB, 0)
    os.pwrite(source, b"unsaved", 5 * MIB + 1)
    copy_range(source, edited, 0, 0, FILE_BYTES)
    os.pwrite(source, b"later", 9 * MIB)
    for descriptor in (source, whole, shifted, edited):
        os.close(descriptor)
    (directory / "source").unlink()
    return shown


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    austin, munich, local = cluster.get_mount("austin"), cluster.get_mount("munich"), work_directory / "local"
    local.mkdir()
    for directory in (munich, local):
        (directory / "source").write_bytes(random.Random(1).randbytes(FILE_BYTES))
    cluster.sync_sites()

    def count_socket_bytes() -> int:
        """What the TCP connections of the mount of austin have sent and received."""
        [pid] = [pid for pid, arguments in find_processes(cluster.directory).items() if str(austin) in arguments]
        lines = run_command("ss", "--tcp", "--info", "--processes", "--oneline").stdout.splitlines()
        return sum(int(count) for line in lines if f"pid={pid}," in line for count in re.findall(r"bytes_(?:sent|received):(\d+)", line))

    start_bytes = count_socket_bytes()
    shown = run_copies(austin)
    moved_bytes = count_socket_bytes() - start_bytes
    cluster.sync_sites()
    is_equal = shown == run_copies(local) and all(
        (mount / path.name).read_bytes() == path.read_bytes() for mount in (austin, munich) for path in local.iterdir()
    )
    # The written 2 MiB go to three replicas.
    return Result(is_equal and 4 * MIB < moved_bytes < FILE_BYTES, f"{is_equal=}, {moved_bytes=}")


run_case(check_copies, commands=["ss"], needs_root=True)
