#!/usr/bin/env python3
"""A viewer has mapped `queue` (O_RDWR) and only reads it. A worker, which maps nothing, writes `result` and keeps it open. A third process
reads that write, and then shortens `queue`. Control: the viewer has no mapping.
Right outcome: another site that shows the shorter `queue` shows the write to `result` too."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until


def start_process(call) -> None:
    """Returns after `call`, whose process keeps running."""
    event = PROCESS_CONTEXT.Event()

    def run_call() -> None:
        _resources = call()
        event.set()
        time.sleep(200)

    PROCESS_CONTEXT.Process(target=run_call).start()
    assert event.wait(30)


def read_remote_result(cluster: Cluster, size: int) -> bytes:
    directory, remote = (cluster.get_mount(site) / str(size) for site in ("austin", "munich"))
    directory.mkdir()
    (directory / "queue").write_bytes(b"q" * 16384)
    (directory / "result").write_bytes(b"none")
    cluster.sync_sites()

    def map_queue():
        descriptor = os.open(directory / "queue", os.O_RDWR)
        assert os.pread(descriptor, 1, 0) == b"q"
        return None if IS_CONTROL else mmap.mmap(descriptor, 4096, prot=mmap.PROT_READ)

    def truncate_queue() -> None:
        assert (directory / "result").read_bytes() == b"done"
        os.ftruncate(os.open(directory / "queue", os.O_WRONLY), size)

    start_process(map_queue)
    start_process(lambda: os.write(os.open(directory / "result", os.O_WRONLY), b"done"))
    start_process(truncate_queue)
    assert wait_until(lambda: (remote / "queue").stat().st_size == size, 30)
    start, content = time.monotonic(), (remote / "result").read_bytes()
    wait_until(lambda: (remote / "result").read_bytes() == b"done", 30)
    print(f"{size=}: {content=}, the write followed after {time.monotonic() - start:.1f} s")
    return content


def check_order(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    contents = {size: read_remote_result(cluster, size) for size in (8192, 0)}
    return Result(set(contents.values()) == {b"done"}, f"result at munich, by the new size of queue: {contents}")


run_case(check_order)
