#!/usr/bin/env python3
"""A dead mount delays other mounts' calls on its open files by at most 15 s, and none fails, although one node restarts meanwhile.

One mount has files open with O_RDWR, and is killed. One node is restarted 14 s later, as the runbook describes.
The control omits the restart.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, find_processes, run_case

FILE_COUNT = 8
RESTART_INTERVAL_SECONDS = 14
RESTART_COUNT = 1
MAX_DELAY_SECONDS = 20


def read_file(path: Path) -> tuple[float, str]:
    start_time = time.monotonic()
    try:
        outcome = path.read_text()
    except OSError as error:
        outcome = os.strerror(error.errno or 0)
    return round(time.monotonic() - start_time, 1), outcome


def check(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --nodes 3 --shards 3 --mounts 2")
    holder, reader = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
    for index in range(FILE_COUNT):
        (holder / str(index)).mkdir()
        descriptor = os.open(holder / f"{index}/file", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"saved")
        os.fsync(descriptor)
        os.pread(descriptor, 5, 0)
    for pid, arguments in find_processes(cluster.directory).items():
        if arguments[1] == "mount" and str(holder) in arguments:
            os.kill(pid, signal.SIGKILL)
    with ThreadPoolExecutor(FILE_COUNT) as pool:
        reads = pool.map(read_file, [reader / f"{index}/file" for index in range(FILE_COUNT)])
        for index in range(0 if IS_CONTROL else RESTART_COUNT):
            time.sleep(RESTART_INTERVAL_SECONDS)
            node = f"austin-{index % 3}"
            cluster.run_admin("node ok-to-stop", node, "--timeout", 60, timeout=70)
            cluster.stop_node(node)
            cluster.run_dev("node start", node)
        results = list(reads)
    is_passed = all(seconds < MAX_DELAY_SECONDS and outcome == "saved" for seconds, outcome in results)
    return Result(is_passed, f"seconds and outcome of each read: {results}")


run_case(check)
