#!/usr/bin/env python3
"""Users fill the disks of a site. On austin-0 and on austin-1, one bit flips in each of a few segments, never twice in one chunk. The users
then delete a third of the files of those segments. Control: no bit flips.
Right outcome: the site frees the deleted data, and accepts a write of 1 MB within RECOVERY_SECONDS."""

import contextlib
import os
import shutil
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, limit_disks, run_case, wait_until

SEGMENT_COUNT = int(os.environ.get("SEGMENT_COUNT", "8"))
FILE_BYTES = 200_000
RECOVERY_SECONDS = 70
PREFIX = b"content of file "


def list_records(segment: Path) -> list[tuple[str, int]]:
    """Returns the name of each file whose content is in `segment`, and the offset of that content."""
    data, records, offset = segment.read_bytes(), [], 0
    while (offset := data.find(PREFIX, offset + 1)) >= 0:
        records.append((data[offset + len(PREFIX) : offset + len(PREFIX) + 4].decode(), offset))
    return records


def try_write(path: Path, byte_count: int = 100_000) -> bool:
    try:
        path.write_bytes(os.urandom(byte_count))
        return True
    except OSError:
        time.sleep(2)
        return False


def check_collection(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    limit_disks(cluster, "austin")
    mount, disks = cluster.get_mount("austin"), sorted((cluster.directory / "data").glob("austin-*"))
    with contextlib.suppress(OSError):
        for index in range(1000):
            (mount / f"{index:04}").write_bytes(PREFIX + b"%04d" % index + os.urandom(FILE_BYTES))
    assert not all(try_write(mount / f"filler-{index}") for index in range(100))
    names, corrupt_names = set(), set()
    for disk in disks[:2]:
        for segment in sorted((disk / "chunks").glob("*.segment"))[:SEGMENT_COUNT]:
            records = list_records(segment)
            names.update(name for name, _ in records)
            name, offset = next(record for record in records if record[0] not in corrupt_names)
            corrupt_names.add(name)
            with open(segment, "r+b") as file:
                os.pwrite(file.fileno(), bytes([PREFIX[0] ^ (not IS_CONTROL)]), offset)
    deleted_names = sorted(names - corrupt_names)[::3]
    for name in deleted_names:
        (mount / name).unlink()
    is_writable = wait_until(lambda: try_write(mount / "probe", 1_000_000), RECOVERY_SECONDS)
    free_kib = [shutil.disk_usage(disk).free >> 10 for disk in disks]
    return Result(is_writable, f"{is_writable=} after the deletion of {len(deleted_names)} files; {free_kib=}")


run_case(check_collection, needs_root=True)
