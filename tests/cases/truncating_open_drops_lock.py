#!/usr/bin/env python3
"""Jobs on four mounts of one site take turns as by `(flock 9; ...) 9>lock`: each opens the lock file with O_TRUNC, locks
it and closes it. LOCK=flock uses flock instead of fcntl. A holder whose fsync fails keeps its lock for 20 s, like
a long job. Control: O_APPEND instead of O_TRUNC. Right outcome: no call fails, and no two jobs hold the lock (M15, M18)."""

import fcntl
import os
import random
import time
from collections import Counter
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

DURATION_SECONDS = 40
LONG_JOB_SECONDS = 20
MAX_DELAY_SECONDS = 0.005
MOUNT_COUNT = 4
JOB_COUNT = 12
OPEN_FLAGS = os.O_WRONLY | os.O_CREAT | (os.O_APPEND if IS_CONTROL else os.O_TRUNC)
lock_file = fcntl.flock if os.environ.get("LOCK") == "flock" else fcntl.lockf


def hold_lock(descriptor: int, local_lock, counts: Counter) -> None:
    if not local_lock.acquire(block=False):
        counts["second holder"] += 1
        return
    time.sleep(random.random() * MAX_DELAY_SECONDS)
    try:
        os.fsync(descriptor)
        counts["right"] += 1
    except OSError as error:
        counts[f"fsync: {error.strerror}"] += 1
        time.sleep(LONG_JOB_SECONDS)
    local_lock.release()


def run_jobs(path: Path, local_lock, results) -> None:
    counts, deadline = Counter(), time.monotonic() + DURATION_SECONDS
    while (start := time.monotonic()) < deadline:
        call_name = "open"
        try:
            with open(os.open(path, OPEN_FLAGS), "wb", buffering=0) as file:
                call_name = "lock"
                lock_file(file, fcntl.LOCK_EX)
                hold_lock(file.fileno(), local_lock, counts)
                call_name = "close"
        except OSError as error:
            counts[f"{call_name}: {error.strerror}"] += 1
        if time.monotonic() - start > 10:
            counts["over 10 s"] += 1
        time.sleep(random.random() * MAX_DELAY_SECONDS)
    results.put(counts)


def check_jobs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, f"--sites 1 --shards 2 --mounts {MOUNT_COUNT}")
    local_lock, results = PROCESS_CONTEXT.Lock(), PROCESS_CONTEXT.Queue()
    for index in range(JOB_COUNT):
        path = cluster.get_mount("austin", index % MOUNT_COUNT) / "lock"
        PROCESS_CONTEXT.Process(target=run_jobs, args=(path, local_lock, results)).start()
    counts = sum((results.get() for _ in range(JOB_COUNT)), Counter())
    return Result(set(counts) == {"right"}, f"{dict(counts)}")


run_case(check_jobs)
