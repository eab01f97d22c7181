#!/usr/bin/env python3
"""A running mapping survives a rolling restart while another mount writes other bytes of its page.

The writer has the file open with `O_WRONLY`, which takes no claim. No mount is paused. The control restarts no node.
"""

import mmap
import os
import time
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FILE_COUNT = 4


def store_counter(path: Path, stop_event: Event) -> None:
    mapping, counter = mmap.mmap(os.open(path, os.O_RDWR), 0), 0
    while not stop_event.is_set():
        counter += 1
        mapping[:8] = b"%08d" % counter
        time.sleep(0.005)
    mapping.flush()


def write_counter(path: Path, stop_event: Event) -> None:
    descriptor, counter = os.open(path, os.O_WRONLY), 0
    while not stop_event.is_set():
        counter += 1
        os.pwrite(descriptor, b"%08d" % counter, 512)
        os.fsync(descriptor)
        time.sleep(0.01)


def check_mappings(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 2")
    stop_event, processes = PROCESS_CONTEXT.Event(), []
    for file_index in range(FILE_COUNT):
        paths = [cluster.get_mount("austin", index) / f"table-{file_index}" for index in range(2)]
        paths[0].write_bytes(bytes(1024))
        for target, path in zip((store_counter, write_counter), paths, strict=True):
            processes.append(PROCESS_CONTEXT.Process(target=target, args=(path, stop_event)))
            processes[-1].start()
    time.sleep(2)
    for name in cluster.get_node_pids():
        if not IS_CONTROL:
            cluster.stop_node(name)
            cluster.run_dev("node start", name)
        time.sleep(3)
    stop_event.set()
    for process in processes:
        process.join(20)
    exit_codes = [process.exitcode for process in processes]
    summary = f"the mapping processes exited with {exit_codes[::2]}, and the writers with {exit_codes[1::2]}"
    return Result(set(exit_codes) == {0}, summary)


run_case(check_mappings)
