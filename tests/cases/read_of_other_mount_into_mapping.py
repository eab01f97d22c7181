#!/usr/bin/env python3
"""A program fills a shared mapping by `read` from an O_RDWR handle of another mount of its host, and calls `msync`. That mount
keeps reading the mapped file. Control: it does not. Right outcome: `msync` fails, or the file has the data."""

import mmap
import os
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, Result, run_case

FILE_BYTES = 32 * MIB
ROUND_COUNT = 4


def poll_file(path: Path) -> None:
    while True:
        if not IS_CONTROL:
            with path.open("rb") as file:
                file.read(10)
        time.sleep(0.02)


def check_copies(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --mounts 2 --shards 2")
    first, second = cluster.get_mount("austin", 0), cluster.get_mount("austin", 1)
    content = os.urandom(FILE_BYTES)
    (first / "input").write_bytes(content)
    source, outcomes = os.open(second / "input", os.O_RDWR), []
    for index in range(ROUND_COUNT):
        name = f"output-{index}"
        with (first / name).open("w+b") as file:
            file.truncate(FILE_BYTES)
            reader = PROCESS_CONTEXT.Process(target=poll_file, args=(second / name,))
            with mmap.mmap(file.fileno(), 0) as mapping:
                reader.start()
                assert os.preadv(source, [mapping], 0) == FILE_BYTES
                try:
                    mapping.flush()
                    outcomes.append("saved" if (second / name).read_bytes() == content else "lost")
                except OSError:
                    outcomes.append("failed")
            reader.kill()
            reader.join()
    return Result("lost" not in outcomes and not (IS_CONTROL and "failed" in outcomes), f"outcomes={outcomes}")


run_case(check_copies)
