#!/usr/bin/env python3
"""A mapping survives an outage of all nodes if no other mount has claimed its file.

One mount has an unsaved store and an unsaved `write` in the first page. Another has the file open with `O_WRONLY`,
which takes no claim, and saves a write to the second page as the nodes return. The control has a shorter outage.
"""

import contextlib
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

PAGE_BYTES = 4096
OUTAGE_SECONDS = 5 if IS_CONTROL else 16


def retry_save(descriptor: int) -> None:
    while True:
        with contextlib.suppress(OSError):
            os.pwrite(descriptor, b"other", PAGE_BYTES)
            return os.fsync(descriptor)


def check_mapping(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    mapped_path, other_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    mapped_path.write_bytes(b"0" * 2 * PAGE_BYTES)
    descriptor, other_descriptor = os.open(mapped_path, os.O_RDWR), os.open(other_path, os.O_WRONLY)
    mapping = mmap.mmap(descriptor, PAGE_BYTES)
    mapping[:5] = b"store"
    names = list(cluster.get_node_pids())
    cluster.kill_nodes(names)
    # A mount accepts no write once its delegation can have ended.
    os.pwrite(descriptor, b"write", 5)
    time.sleep(OUTAGE_SECONDS)
    with ThreadPoolExecutor() as executor:
        save = executor.submit(retry_save, other_descriptor)
        for name in names:
            cluster.run_dev("node start", name)
        save.result()
    time.sleep(3)
    is_saved = False
    with contextlib.suppress(OSError):
        mapping.flush()
        is_saved = True
    content = other_path.read_bytes().replace(b"0", b"")
    return Result(is_saved and content == b"storewriteother", f"`msync` has {is_saved=}, and the file has {content=}")


run_case(check_mapping)
