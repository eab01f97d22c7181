#!/usr/bin/env python3
"""munich adds an extended attribute to 24 directories, and then creates a marker file. As soon as a process in austin
sees the marker, one node of austin is paused, and the process lists the attributes. This repeats up to 12 times.
Control: the attributes are those of regular files.
Right outcome: the process has seen the marker, so it sees the attribute that munich had added before."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

DIRECTORY_COUNT = 24
ROUND_COUNT = 12


def check_causal_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --wan none")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    for index in range(DIRECTORY_COUNT):
        (munich / str(index)).mkdir()
        (munich / str(index) / "file").touch()
    paths = [f"{index}/file" if IS_CONTROL else str(index) for index in range(DIRECTORY_COUNT)]
    cluster.sync_sites()
    # Unlike a path, a descriptor causes no `stat`, which would wait for the merge.
    descriptors = [os.open(austin / path, os.O_RDONLY) for path in paths]
    pid = cluster.get_node_pids()["austin-1"]

    with ThreadPoolExecutor(DIRECTORY_COUNT) as pool:
        for revision in range(ROUND_COUNT):
            name = f"user.revision-{revision}"
            for path in paths:
                os.setxattr(munich / path, name, b"approved")
            os.mknod(munich / f"marker-{revision}")
            while not (austin / f"marker-{revision}").exists():
                pass
            os.kill(pid, signal.SIGSTOP)
            stale_count = sum(name not in names for names in pool.map(os.listxattr, descriptors))
            os.kill(pid, signal.SIGCONT)
            if stale_count:
                return Result(False, f"after marker-{revision}, {stale_count} of {len(paths)} inodes lack {name}")
            time.sleep(2)
    return Result(True, f"no missing attribute in {ROUND_COUNT} rounds")


run_case(check_causal_order)
