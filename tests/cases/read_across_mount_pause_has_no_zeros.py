#!/usr/bin/env python3
"""Two processes keep reading a file. Their mount is paused for 2.5 s, three times, and another mount meanwhile shortens, extends or
overwrites the file. Control: the mount is not paused.
Right outcome: no read fails or returns a zero byte, and the first read after each pause returns the saved version."""

import os
import signal
import time
from collections import Counter
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, find_processes, run_case

VERSIONS = [b"a" * (2 * MIB + 100), b"b" * 1000, b"c" * (2 * MIB + 300), b"d" * (2 * MIB + 300)]
PAUSE_SECONDS = 2.5
IS_FINISHED = PROCESS_CONTEXT.Event()


def read_repeatedly(path: Path) -> Counter[str]:
    descriptor, counts = os.open(path, os.O_RDONLY), Counter()
    while not IS_FINISHED.is_set():
        # This makes it likely that the pause interrupts a read of several requests.
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        content = os.pread(descriptor, 4 * MIB, 0)
        counts["wrong" if not content or b"\0" in content else "right"] += 1
    return counts


def check_reads(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    other_path.write_bytes(VERSIONS[0])
    (mount_pid,), stale_count = find_processes(path.parent), 0
    with PROCESS_CONTEXT.Pool(2) as pool:
        readers = pool.map_async(read_repeatedly, [path, path], 1)
        for version in VERSIONS[1:]:
            time.sleep(0.5)
            if not IS_CONTROL:
                os.kill(mount_pid, signal.SIGSTOP)
            with other_path.open("r+b", buffering=0) as file:
                file.write(version)
                file.truncate()
            time.sleep(PAUSE_SECONDS)
            os.kill(mount_pid, signal.SIGCONT)
            stale_count += path.read_bytes() != version
        IS_FINISHED.set()
        counts = sum(readers.get(), Counter())
    return Result(counts["wrong"] == stale_count == 0 and counts["right"] > 0, f"reads: {dict(counts)}; {stale_count=}")


run_case(check_reads)
