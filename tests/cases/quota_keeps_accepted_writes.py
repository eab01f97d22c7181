#!/usr/bin/env python3
"""Several open files use up the room of a fileset in turn, on one mount and then on two. Their user also saves a file elsewhere.
Right outcome: only `write` reports EDQUOT, each file has all bytes that it has accepted, and the other file is saved. One mount
exceeds the quota by at most a quarter, and two use at most the room each."""

import errno
import os
from pathlib import Path

from common import BINARY, MIB, Cluster, Result, run_case, run_command

QUOTA_BYTES = 8 * MIB
FILE_COUNT = 4
BLOCK = os.urandom(1 << 16)


def fill_files(paths: list[Path]) -> tuple[dict[Path, int], list[int]]:
    """Writes until each file is refused. Returns the accepted bytes of each, and the open descriptors."""
    descriptors = {path: os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths}
    sizes, remaining = dict.fromkeys(paths, 0), list(paths)
    while remaining:
        path = remaining.pop(0)
        try:
            sizes[path] += os.write(descriptors[path], BLOCK)
            remaining.append(path)
        except OSError as error:
            if error.errno != errno.EDQUOT:
                raise
    return sizes, list(descriptors.values())


def check_writes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    mounts = [cluster.get_mount("austin", index) for index in range(2)]
    checks, totals = {}, []
    for mount_count, max_bytes in [(1, QUOTA_BYTES * 1.25), (2, QUOTA_BYTES * 2.25)]:
        name = f"fileset-{mount_count}"
        run_command(BINARY, "fileset", "create", mounts[0] / name)
        run_command(BINARY, "fileset", "set", mounts[0] / name, "--quota-bytes", QUOTA_BYTES)
        sizes, descriptors = fill_files([mounts[index % mount_count] / name / str(index) for index in range(FILE_COUNT)])
        (mounts[0] / "other").write_text(name)
        for descriptor in descriptors:
            os.close(descriptor)
        totals.append(sum(sizes.values()))
        checks[f"{name} has all bytes"] = all((mounts[1] / name / path.name).read_bytes() == BLOCK * (size // len(BLOCK)) for path, size in sizes.items())
        checks[f"{name} is limited"] = QUOTA_BYTES <= totals[-1] <= max_bytes
        checks[f"{name} spares other files"] = (mounts[1] / "other").read_text() == name
    return Result(all(checks.values()), f"{[name for name, is_met in checks.items() if not is_met]}, {totals=}")


run_case(check_writes, needs_root=True)
