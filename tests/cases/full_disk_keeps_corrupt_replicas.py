#!/usr/bin/env python3
"""A read repairs a corrupt replica on a full disk.

Users fill the disks of a site. On austin-0, one bit flips in each of FILE_COUNT files, which together are far smaller than
the reserve. Another mount reads them, about a third of them from that node. In the control, the disks are not filled.
"""

import contextlib
import os
import re
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, limit_disks, run_case, wait_until

FILE_COUNT = 24
FILE_BYTES = 100_000
REPAIR_SECONDS = 20
PREFIX = b"content of a file"


def check_repair(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    limit_disks(cluster, "austin")
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    for index in range(FILE_COUNT):
        (mount / f"file-{index}").write_bytes(PREFIX + os.urandom(FILE_BYTES))
    with contextlib.suppress(OSError):
        for index in range(10 if IS_CONTROL else 1000):
            (mount / f"large-{index}").write_bytes(os.urandom(10 * FILE_BYTES))
    # The restart empties the nodes' caches.
    cluster.run_dev("down")
    cluster.run_dev("up")
    with contextlib.suppress(OSError):
        for index in range(10 if IS_CONTROL else 1000):
            (mount / f"small-{index}").write_bytes(os.urandom(FILE_BYTES))
    directory = cluster.directory / "data" / "austin-0" / "chunks"
    flip_count = 0
    for segment in directory.glob("*.segment"):
        with segment.open("r+b") as file:
            for record in re.finditer(PREFIX, file.read()):
                flip_count += os.pwrite(file.fileno(), bytes([PREFIX[0] ^ 1]), record.start())
    assert all((other_mount / f"file-{index}").read_bytes().startswith(PREFIX) for index in range(FILE_COUNT))

    def count_repairs() -> int:
        repair_count = 0
        for segment in directory.glob("*.segment"):
            with contextlib.suppress(FileNotFoundError):
                repair_count += segment.read_bytes().count(PREFIX)
        return repair_count

    is_repaired = wait_until(lambda: count_repairs() > 0, REPAIR_SECONDS)
    return Result(is_repaired, f"{count_repairs()} of {flip_count} corrupt replicas are repaired")


run_case(check_repair, needs_root=True)
