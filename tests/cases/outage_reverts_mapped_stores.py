#!/usr/bin/env python3
"""The stores to a mapping survive an outage of all nodes.

A process increments a mapped counter, whose page is reclaimed after each store. The nodes are down for OUTAGE_SECONDS.
The process calls `msync` only after they have returned. The control has no outage.
"""

import contextlib
import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

OUTAGE_SECONDS = 16


def run_outage(cluster: Cluster) -> None:
    names = [] if IS_CONTROL else list(cluster.get_node_pids())
    time.sleep(3)
    cluster.kill_nodes(names)
    time.sleep(OUTAGE_SECONDS)
    for name in names:
        cluster.run_dev("node start", name)
    time.sleep(4)


def check_counter(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2")
    path = cluster.get_mount("austin") / "counter"
    path.write_bytes(bytes(8192))
    outage = PROCESS_CONTEXT.Process(target=run_outage, args=(cluster,))
    outage.start()
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    counter, store_count = memoryview(mapping).cast("q"), 0
    while outage.is_alive():
        counter[0] += 1
        store_count += 1
        # The first iteration starts the write-back, and the second evicts the clean page.
        for _ in range(2):
            mapping.madvise(mmap.MADV_DONTNEED)
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            time.sleep(0.25)
    assert outage.exitcode == 0
    is_saved = False
    with contextlib.suppress(OSError):
        mapping.flush()
        is_saved = True
    summary = f"the counter is {counter[0]} after {store_count} increments, and `msync` has {is_saved=}"
    return Result(is_saved and counter[0] == store_count, summary)


run_case(check_counter)
