#!/usr/bin/env python3
"""A mount has files open for writing, and is paused for 9 s while another mount keeps changing their modes. So it has just been
passing such a change to its kernel. Right outcome: its writes succeed after the pause."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path
from threading import Event

from common import Cluster, Result, find_processes, run_case

FILE_COUNT = 32


def change_mode(path: Path, is_finished: Event) -> None:
    modes = cycle((0o600, 0o644))
    while not is_finished.is_set():
        path.chmod(next(modes))


def try_write(descriptor: int) -> bool:
    try:
        return os.write(descriptor, b"x") == 1
    except OSError:
        return False


def check_writes(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    first, second = (cluster.get_mount("austin", index) for index in range(2))
    descriptors = [os.open(first / str(index), os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)]
    (pid,) = [pid for pid, arguments in find_processes(cluster.directory).items() if str(first) in arguments]
    is_finished = Event()
    with ThreadPoolExecutor(FILE_COUNT) as executor:
        for index in range(FILE_COUNT):
            executor.submit(change_mode, second / str(index), is_finished)
        time.sleep(1)
        os.kill(pid, signal.SIGSTOP)
        is_finished.set()
        time.sleep(9)
        os.kill(pid, signal.SIGCONT)
    failure_count = sum(not try_write(descriptor) for descriptor in descriptors)
    return Result(failure_count == 0, f"{failure_count} of {FILE_COUNT} writes failed")


run_case(check_writes)
