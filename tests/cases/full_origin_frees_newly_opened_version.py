#!/usr/bin/env python3
"""austin saves a file of 32 MiB on a link of 10 Mbit/s, and munich opens it for writing. austin at once overwrites it in place. As soon as `sync` has
succeeded, munich is cut off, and users fill the disks of austin. The link returns after 45 s. Control: munich is cut off 25 s later.
Right outcome: the handle returns all bytes of one version."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, wait_until


def check_handle(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10")
    limit_disks(cluster, "austin")
    austin, munich, content = cluster.get_mount("austin"), cluster.get_mount("munich"), os.urandom(32 * MIB)
    (austin / "file").write_bytes(content)
    assert wait_until(lambda: (munich / "file").exists() and (munich / "file").stat().st_size == len(content), 10)
    with open(munich / "file", "r+b", buffering=0) as file:
        with open(austin / "file", "r+b") as writer:
            writer.write(b"x" * len(content))
        cluster.sync_sites()
        time.sleep(25 if IS_CONTROL else 0)
        cluster.run_dev("partition", "munich")
        with contextlib.suppress(OSError):
            for index in range(160):
                (austin / f"filler-{index}").write_bytes(os.urandom(MIB))
        time.sleep(45)
        cluster.run_dev("heal")
        try:
            return Result(file.readall() in (content, b"x" * len(content)), "the read succeeded")
        except OSError as error:
            return Result(False, f"{error=}")


run_case(check_handle, needs_root=True)
