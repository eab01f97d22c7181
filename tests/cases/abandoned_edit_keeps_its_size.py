#!/usr/bin/env python3
"""A process at austin overwrites the end of a file whose data is crossing a slow link, and so extends it. It is killed in `close`,
which discards the write. A second mount of austin then saves 50,000 bytes. Control: the process does not write.
Right outcome: `stat` and a read on the first mount give 50,000 bytes."""

import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def extend_file(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY)
    if not IS_CONTROL:
        os.pwrite(descriptor, b"x" * 200, 32 * MIB - 100)
    os.close(descriptor)


def check_size(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2 --wan-mbit 5")
    first, second, remote = (cluster.get_mount(*key) / "file" for key in (("austin", 0), ("austin", 1), ("munich", 0)))
    remote.write_bytes(os.urandom(32 * MIB))
    assert wait_until(lambda: first.exists() and first.stat().st_size == 32 * MIB, 30)
    writer = PROCESS_CONTEXT.Process(target=extend_file, args=(first,))
    writer.start()
    assert IS_CONTROL or wait_until(lambda: first.stat().st_size > 32 * MIB, 20)
    time.sleep(1)
    writer.kill()
    writer.join()
    # The kernel releases the handle in the background.
    time.sleep(1)
    second.write_bytes(b"n" * 50000)
    sizes = [second.stat().st_size, first.stat().st_size, len(first.read_bytes())]
    return Result(set(sizes) == {50000}, f"stat on the second mount, and stat and read on the first: {sizes}")


run_case(check_size)
