#!/usr/bin/env python3
"""A mount maps 12 files, each of which a process of another mount keeps overwriting and syncing. Each node is killed in turn.
Control: no node is killed. Right outcome: each mapping shows the new bytes when the writer's fsync returns."""

import mmap
import os
import time
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FILE_COUNT = 12
ROUND_COUNT = 3


def check_saves(writer_path: Path, reader_path: Path, is_finished: Event, stale_count: "Synchronized[int]") -> None:
    writer_path.write_bytes(bytes(8))
    writer, mapping = os.open(writer_path, os.O_WRONLY), mmap.mmap(os.open(reader_path, os.O_RDONLY), 8, prot=mmap.PROT_READ)
    number = 0
    while not is_finished.is_set():
        number += 1
        os.pwrite(writer, number.to_bytes(8), 0)
        os.fsync(writer)
        if mapping[:] != number.to_bytes(8):
            stale_count.value += 1
        # The leader gives leases only to a mount that keeps reading.
        reader_path.parent.stat()


def check_mappings(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 1 --mounts 4")
    is_finished, stale_count = PROCESS_CONTEXT.Event(), PROCESS_CONTEXT.Value("i")
    paths = [(cluster.get_mount("austin", 1 + index % 3) / str(index), cluster.get_mount("austin") / str(index)) for index in range(FILE_COUNT)]
    processes = [PROCESS_CONTEXT.Process(target=check_saves, args=(*pair, is_finished, stale_count)) for pair in paths]
    for process in processes:
        process.start()
    for node in list(cluster.get_node_pids()) * ROUND_COUNT:
        time.sleep(3)
        if not IS_CONTROL:
            cluster.run_dev("node kill", node)
            time.sleep(1.5)
            cluster.run_dev("node start", node)
    is_finished.set()
    for process in processes:
        process.join()
    exit_codes = {process.exitcode for process in processes}
    return Result(stale_count.value == 0 and exit_codes == {0}, f"{stale_count.value} stale mappings, {exit_codes=}")


run_case(check_mappings)
