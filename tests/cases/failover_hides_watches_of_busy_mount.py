#!/usr/bin/env python3
"""A mount has 45,000 files open for reading, and maps 16 more. A node is killed, and another mount overwrites those 16.
Control: the mount has only the 16 open. Right outcome: each mapping shows the new bytes when the writer's fsync returns."""

import ctypes
import mmap
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Semaphore
from pathlib import Path

from common import BINARY, IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, run_command

DIRECTORY_COUNT = 45
FILE_COUNT = 1000
MAPPING_COUNT = 16
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def hold_files(directories: list[Path], opened: Semaphore) -> None:
    for directory in directories:
        for name in os.listdir(directory):
            os.open(directory / name, os.O_RDONLY)
    opened.release()
    time.sleep(200)


def check_mappings(work_directory: Path) -> Result:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster, opened = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2"), PROCESS_CONTEXT.Semaphore(0)
    mount, other_mount = (cluster.get_mount("austin", index) for index in range(2))
    (other_mount / "0").mkdir()
    for index in range(FILE_COUNT):
        (other_mount / "0" / str(index)).touch()
    for index in range(1, DIRECTORY_COUNT):
        run_command(BINARY, "clone", other_mount / "0", other_mount / str(index))
    for first in range(0 if IS_CONTROL else 5):
        directories = [mount / str(index) for index in range(first, DIRECTORY_COUNT, 5)]
        PROCESS_CONTEXT.Process(target=hold_files, args=(directories, opened)).start()
        opened.acquire()
    addresses, pool, stale_counts = [], ThreadPoolExecutor(MAPPING_COUNT), []
    for index in range(MAPPING_COUNT):
        (other_mount / f"mapped-{index}").write_bytes(b"old")
        descriptor = os.open(mount / f"mapped-{index}", os.O_RDONLY)
        addresses.append(LIBC.mmap(None, 3, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
    writers = [os.open(other_mount / f"mapped-{index}", os.O_WRONLY) for index in range(MAPPING_COUNT)]

    def measure_staleness(index: int, content: bytes) -> float:
        os.pwrite(writers[index], content, 0)
        os.fsync(writers[index])
        start_time = time.monotonic()
        if ctypes.string_at(addresses[index], 3) == content:
            return 0
        while ctypes.string_at(addresses[index], 3) != content and time.monotonic() < start_time + 10:
            time.sleep(0.005)
        return time.monotonic() - start_time

    for number, node in enumerate(list(cluster.get_node_pids()) * 2):
        time.sleep(5)
        for address in addresses:
            ctypes.string_at(address, 3)
        cluster.run_dev("node kill", node)
        seconds = list(pool.map(measure_staleness, range(MAPPING_COUNT), [b"%03d" % number] * MAPPING_COUNT))
        stale_counts.append((sum(map(bool, seconds)), round(max(seconds), 2)))
        cluster.run_dev("node start", node)
    return Result(not any(count for count, _ in stale_counts), f"stale mappings and seconds after each kill: {stale_counts}")


run_case(check_mappings)
