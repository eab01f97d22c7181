#!/usr/bin/env python3
"""A program stores a round number to 300 mapped files in order, and then calls fsync. Its mount is killed. Control: 200 files.
Right outcome: no file has a later round than an earlier file."""

import ctypes
import itertools
import mmap
import os
import random
import signal
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

FILE_COUNT = 200 if IS_CONTROL else 300
MOUNT_COUNT = 5
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def store_rounds(directory: Path, started: Event) -> None:
    for index in range(FILE_COUNT):
        (directory / str(index)).write_bytes(b"%08d" % 0)
    descriptors = [os.open(directory / str(index), os.O_RDWR) for index in range(FILE_COUNT)]
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    addresses = [LIBC.mmap(None, 8, protection, mmap.MAP_SHARED, each, ctypes.c_long(0)) for each in descriptors]
    for number in itertools.count(1):
        for address in addresses:
            ctypes.memmove(address, b"%08d" % number, 8)
        try:
            os.fsync(random.choice(descriptors))
        except OSError:
            os._exit(0)
        started.set()


def check_order(work_directory: Path) -> Result:
    cluster, violation_count = Cluster(work_directory, f"--sites 1 --shards 3 --mounts {MOUNT_COUNT + 1}"), 0
    for index in range(MOUNT_COUNT):
        mount, started = cluster.get_mount("austin", index), PROCESS_CONTEXT.Event()
        (mount / str(index)).mkdir()
        PROCESS_CONTEXT.Process(target=store_rounds, args=(mount / str(index), started)).start()
        assert started.wait(60)
        time.sleep(random.uniform(0.5, 1.5))
        os.kill(min(find_processes(mount)), signal.SIGKILL)
    for index in range(MOUNT_COUNT):
        directory = cluster.get_mount("austin", MOUNT_COUNT) / str(index)
        rounds = [int((directory / str(each)).read_bytes()) for each in range(FILE_COUNT)]
        violation_count += rounds != sorted(rounds, reverse=True)
    return Result(not violation_count, f"{violation_count} of {MOUNT_COUNT} jobs have a store without an earlier one")


run_case(check_order)
