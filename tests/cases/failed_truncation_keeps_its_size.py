#!/usr/bin/env python3
"""munich writes a file and is cut off before its data has left. A `truncate` into the missing data times out on one
mount of austin. A second mount of austin then overwrites the file with 50,000 bytes. Control: no `truncate`. Right
outcome: `stat` on the first mount gives 50,000 bytes, as on the second."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case, wait_until


def check_size(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5")
    first, second, remote = (cluster.get_mount(*key) / "file" for key in (("austin", 0), ("austin", 1), ("munich", 0)))
    remote.write_bytes(os.urandom(MIB * 16))
    assert wait_until(lambda: first.exists() and first.stat().st_size == 16 * MIB, 30)
    cluster.run_dev("partition", "munich")
    if not IS_CONTROL:
        try:
            os.truncate(first, 15 * MIB + 1000)
        except OSError as error:
            print(error.strerror, end="; ", flush=True)
    second.write_bytes(b"n" * 50000)
    sizes, start = [path.stat().st_size for path in (first, second)], time.monotonic()
    wait_until(lambda: first.stat().st_size == second.stat().st_size, 60)
    return Result(set(sizes) == {50000}, f"sizes after the save: {sizes}; equal after {time.monotonic() - start:.1f} s")


run_case(check_size)
