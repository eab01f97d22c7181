#!/usr/bin/env python3
"""Two mounts of one site have a file open, which is then unlinked. They alternately increment a counter in it under `flock`,
with `fsync`. Each node is stopped cleanly and restarted in turn. Control: the file is not unlinked.
Right outcome: the counter equals the number of increments."""

import fcntl
import os
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def increment_counter(descriptor: int) -> int:
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    value = int(os.pread(descriptor, 4, 0)) + 1
    os.pwrite(descriptor, b"%04d" % value, 0)
    os.fsync(descriptor)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    return value


def check_counter(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "counter" for index in range(2)]
    paths[0].write_bytes(b"0000")
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    time.sleep(1)
    if not IS_CONTROL:
        paths[0].unlink()
    values = [increment_counter(descriptor) for descriptor in descriptors * 2]
    for node in "austin-0", "austin-1", "austin-2":
        cluster.run_admin("node ok-to-stop", node)
        cluster.stop_node(node)
        values += [increment_counter(descriptor) for descriptor in descriptors * 2]
        if values[-1] != len(values):
            break
        cluster.run_dev("node start", node)
    return Result(values == list(range(1, len(values) + 1)), f"the increments saved the values {values}")


run_case(check_counter)
