#!/usr/bin/env python3
"""On one mount, a process maps `slow` and stores. A child truncates `slow`, which waits some seconds for data on a slow link.
A second child truncates `local`. The parent then opens `local`, maps it and stores. Control: it has opened `local` at the start.
Right outcome: both truncations return within 30 s. The link needs about 7 s."""

import mmap
import os
import signal
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case, wait_until

FILE_BYTES = 40 * MIB
MAX_SECONDS = 30


def truncate_file(path: Path, size: int, receiver) -> None:
    receiver.recv()
    os.truncate(path, size)


def check_truncations(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan-mbit 5")
    slow, local = (cluster.get_mount("austin") / name for name in ("slow", "local"))
    local.write_bytes(b"x" * 20000)
    pipes = [PROCESS_CONTEXT.Pipe(duplex=False) for _ in range(2)]
    children = [
        PROCESS_CONTEXT.Process(target=truncate_file, args=(path, size, receiver))
        for (path, size), (receiver, _) in zip([(slow, FILE_BYTES - 100), (local, 10000)], pipes)
    ]
    for child in children:
        child.start()
    with open(cluster.get_mount("munich") / "slow", "wb") as file:
        file.seek(FILE_BYTES - 4 * MIB)
        file.write(os.urandom(4 * MIB))
    assert wait_until(lambda: slow.exists() and slow.stat().st_size == FILE_BYTES, 30)
    descriptor = os.open(local, os.O_RDWR) if IS_CONTROL else None
    first_mapping = mmap.mmap(os.open(slow, os.O_RDWR), 4096)
    first_mapping[0] = 1
    start = time.monotonic()
    # The second truncation starts so late that no periodic commit of its edit precedes the end of the transfer.
    for (_, sender), delay in zip(pipes, [5.8, 0.1]):
        sender.send(None)
        time.sleep(delay)
    second_mapping = mmap.mmap(descriptor or os.open(local, os.O_RDWR), 4096)
    second_mapping[0] = 1
    store_seconds = time.monotonic() - start
    has_ended = wait_until(lambda: not any(child.is_alive() for child in children), 70)
    seconds, exit_codes = time.monotonic() - start, [child.exitcode for child in children]
    cluster.signal_mounts(signal.SIGKILL)
    return Result(seconds < MAX_SECONDS and exit_codes == [0, 0], f"{store_seconds=:.1f}, {has_ended=} after {seconds:.1f} s, {exit_codes=}")


run_case(check_truncations)
