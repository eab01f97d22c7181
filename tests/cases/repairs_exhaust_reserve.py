#!/usr/bin/env python3
"""Users fill the disks of a site. On austin-0 and on austin-1, one bit flips in each of SEGMENT_COUNT segments, never twice in one chunk.
A backup reads all files, and the users then delete them. Control: no bit flips.
Right outcome: each deletion succeeds, the site accepts a write within RECOVERY_SECONDS, and each disk gets half of its space back."""

import contextlib
import os
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, limit_disks, run_case, wait_until

SEGMENT_COUNT = int(os.environ.get("SEGMENT_COUNT", "50"))
DISK_COUNT = int(os.environ.get("DISK_COUNT", "2"))
FILE_BYTES = 1_000_000
RECOVERY_SECONDS = 60
PREFIX = b"content of file "


def try_write(path: Path) -> bool:
    try:
        path.write_bytes(os.urandom(5 * FILE_BYTES))
        return True
    except OSError:
        time.sleep(2)
        return False


def list_free_kib(disks: list[Path]) -> list[int]:
    return [shutil.disk_usage(disk).free >> 10 for disk in disks]


def check_reserve(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    limit_disks(cluster, "austin")
    mount, disks = cluster.get_mount("austin"), sorted((cluster.directory / "data").glob("austin-*"))
    names, corrupt_names = [], set()
    with contextlib.suppress(OSError):
        for index in range(1000):
            (mount / f"{index:04}").write_bytes(PREFIX + b"%04d" % index + os.urandom(FILE_BYTES))
            names.append(f"{index:04}")
    for disk in disks[:DISK_COUNT]:
        for segment in sorted((disk / "chunks").glob("*.segment"))[:SEGMENT_COUNT]:
            records = re.finditer(PREFIX + rb"(\d{4})", segment.read_bytes())
            if record := next((record for record in records if record[1] not in corrupt_names), None):
                corrupt_names.add(record[1])
                with open(segment, "r+b") as file:
                    os.pwrite(file.fileno(), bytes([PREFIX[0] ^ (not IS_CONTROL)]), record.start())
    summary = f"{len(corrupt_names)} flips; free KiB: {list_free_kib(disks)} before the reads"
    with ThreadPoolExecutor(8) as executor:
        contents = executor.map(Path.read_bytes, (cluster.get_mount("austin", 1) / name for name in names))
        assert all(content.startswith(PREFIX) for content in contents)
    time.sleep(10)
    summary += f", {list_free_kib(disks)} after them"
    try:
        for name in names:
            (mount / name).unlink()
    except OSError as error:
        return Result(False, f"{summary}; unlink of {name} failed: {error.strerror}")
    is_writable = wait_until(lambda: try_write(mount / "probe"), RECOVERY_SECONDS)
    is_freed = wait_until(lambda: min(list_free_kib(disks)) > 80 << 10, 30)
    return Result(is_writable and is_freed, f"{summary}, {list_free_kib(disks)} after the deletions; {is_writable=}")


run_case(check_reserve, needs_root=True)
