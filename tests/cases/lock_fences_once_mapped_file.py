#!/usr/bin/env python3
"""A process maps a file, stores to it, calls msync and munmap, and keeps the descriptor. A second mount keeps reopening
the file with O_RDWR; it neither maps, writes nor locks it. The nodes are paused for 3 s, one at a time. After each
pause, the process writes under flock. Control: it takes no lock. Right outcome: the descriptor still works."""

import fcntl
import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

ROUND_COUNT = 4
LOCK_SECONDS = 2


def open_repeatedly(path: Path) -> None:
    time.sleep(1)
    descriptors = []
    while True:
        descriptors.append(os.open(path, os.O_RDWR))
        time.sleep(0.2)
        if len(descriptors) > 1:
            os.close(descriptors.pop(0))


def check_descriptor(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    path.write_bytes(bytes(4096))
    PROCESS_CONTEXT.Process(target=open_repeatedly, args=(other_path,)).start()
    descriptor = os.open(path, os.O_RDWR)
    with mmap.mmap(descriptor, 4096) as mapping:
        mapping[:5] = b"first"
        mapping.flush()
    for pause_count, name in enumerate(list(cluster.get_node_pids()) * ROUND_COUNT, 1):
        assert wait_until(lambda name=name: cluster.run_admin("node ok-to-stop", name, check=False).returncode == 0, 30)
        cluster.run_dev("node pause", name)
        time.sleep(3)
        cluster.run_dev("node resume", name)
        try:
            if not IS_CONTROL:
                fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.pwrite(descriptor, b"later", 0)
            time.sleep(LOCK_SECONDS)
            os.fsync(descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        except OSError as error:
            return Result(False, f"after pause {pause_count}, the descriptor gives {error}")
    return Result(True, f"the descriptor works after {pause_count} pauses")


run_case(check_descriptor)
