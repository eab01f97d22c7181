#!/usr/bin/env python3
"""austin saves a file of 32 MiB on a link of 10 Mbit/s, and munich opens it for writing. austin at once overwrites it in place. 4 s after
`sync` has succeeded, munich is cut off, and users fill the disks of austin. The link returns after 45 s. Control: the disks are not filled.
Right outcome: the handle returns the last bytes of the version that it has opened."""

import contextlib
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, limit_disks, run_case, wait_until

READ_BYTES = 100
# The case passes with 2.5 and with 6. austin lists the leases every 10 s from its start.
PARTITION_DELAY_SECONDS = 4


def check_handle(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 10 --wan-rtt-ms 20")
    limit_disks(cluster, "austin")
    austin, munich, content = cluster.get_mount("austin"), cluster.get_mount("munich"), os.urandom(32 * MIB)
    # munich then holds the chunks of the overwrite, so the second `sync` waits for no data.
    (austin / "pattern").write_bytes(b"x" * len(content))
    cluster.sync_sites()
    (austin / "file").write_bytes(content)
    assert wait_until(lambda: (munich / "file").exists() and (munich / "file").stat().st_size == len(content), 10)
    descriptor, open_time = os.open(munich / "file", os.O_RDWR), time.monotonic()
    with open(austin / "file", "r+b") as writer:
        writer.write(b"x" * len(content))
    cluster.sync_sites()
    time.sleep(PARTITION_DELAY_SECONDS)
    cluster.run_dev("partition", "munich")
    summary = f"opened {time.monotonic() - open_time:.1f} s before the partition"
    with contextlib.suppress(OSError):
        for index in range(0 if IS_CONTROL else 160):
            (austin / f"filler-{index}").write_bytes(os.urandom(MIB))
    time.sleep(45)
    cluster.run_dev("heal")
    try:
        data = os.pread(descriptor, READ_BYTES, len(content) - READ_BYTES)
    except OSError as error:
        return Result(False, f"{summary}; {error=}")
    return Result(data == content[-READ_BYTES:], f"{summary}; read {len(data)} bytes")


run_case(check_handle, needs_root=True)
