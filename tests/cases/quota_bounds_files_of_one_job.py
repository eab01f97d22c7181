#!/usr/bin/env python3
"""One process fills filesets with a quota of 8 MiB through files that it keeps open: existing ones, new ones, and ones that it unlinks
before or after it writes. It also extends one sparse file on each of two mounts.
Right outcome: each fileset accepts its quota, and at most a quarter more. Unlinked files take no room in another fileset, or after
their `close`."""

import contextlib
import errno
import os
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, run_case, run_command, wait_until

QUOTA_BYTES, FILE_COUNT, BLOCK = 8 * MIB, 60, os.urandom(400_000)
SPARSE_BYTES = 1 << 40


def create_fileset(path: Path, quota_bytes: int) -> Path:
    run_command(BINARY, "fileset", "create", path)
    run_command(BINARY, "fileset", "set", path, "--quota-bytes", quota_bytes)
    return path


def write_block(descriptor: int) -> int:
    try:
        return os.write(descriptor, BLOCK)
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
        return 0


def fill_fileset(fileset: Path, pattern: str) -> tuple[int, list[int]]:
    """Returns the accepted bytes and the open descriptors."""
    paths, byte_count, descriptors = [fileset / str(index) for index in range(FILE_COUNT)], 0, []
    for path in paths if pattern == "existing" else []:
        path.touch()
    for path in paths:
        descriptors.append(os.open(path, os.O_WRONLY | os.O_CREAT))
        if pattern == "unlinked-before":
            path.unlink()
        byte_count += write_block(descriptors[-1])
        if pattern == "unlinked-after":
            path.unlink()
    return byte_count, descriptors


def check_quotas(work_directory: Path) -> Result:
    cluster, totals, checks = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), {}, {}
    mounts = [cluster.get_mount("austin", index) for index in range(2)]
    for pattern in "unlinked-before", "unlinked-after", "existing", "new":
        totals[pattern], descriptors = fill_fileset(create_fileset(mounts[0] / pattern, QUOTA_BYTES), pattern)
        checks[pattern] = QUOTA_BYTES - len(BLOCK) < totals[pattern] <= QUOTA_BYTES * 1.25
    _, descriptors = fill_fileset(create_fileset(mounts[0] / "closed", QUOTA_BYTES), "unlinked-before")
    for descriptor in descriptors[:-1]:
        os.close(descriptor)
    checks["closed"] = wait_until(lambda: write_block(descriptors[-1]) > 0, 30)
    create_fileset(mounts[0] / "sparse", SPARSE_BYTES)
    first, second = (os.open(mount / "sparse" / mount.name, os.O_WRONLY | os.O_CREAT) for mount in mounts)
    os.ftruncate(first, SPARSE_BYTES)
    with contextlib.suppress(OSError):
        os.ftruncate(second, SPARSE_BYTES)
    checks["sparse"] = os.fstat(second).st_size == 0
    return Result(all(checks.values()), f"{[name for name, is_met in checks.items() if not is_met]}, {totals=}")


run_case(check_quotas, needs_root=True)
