#!/usr/bin/env python3
"""One mount. A process reads a saved file that is not in the page cache. Another process truncates it, as by `: > f`
(TRUNCATION=open), ftruncate (descriptor, or half for half of the size) or truncate (path). Nobody writes.
Control: a local directory. Right outcome: each read returns bytes of the file, or ends early. None returns a zero byte."""

import os
import random
import time
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

ROUND_COUNT = 60
FILE_BYTES = 4 << 20
TRUNCATION = os.environ.get("TRUNCATION", "half")


def truncate_file(path: Path, delay: float) -> None:
    time.sleep(delay)
    if TRUNCATION == "path":
        return os.truncate(path, 0)
    descriptor = os.open(path, os.O_WRONLY | (os.O_TRUNC if TRUNCATION == "open" else 0))
    if TRUNCATION != "open":
        os.ftruncate(descriptor, FILE_BYTES // 2 if TRUNCATION == "half" else 0)
    os.close(descriptor)


def check_reads(work_directory: Path) -> Result:
    mount = start_cluster_or_control(work_directory, "--sites 1 --shards 2").get_mount("austin")
    wrong_rounds = []
    for index in range(ROUND_COUNT):
        path = mount / f"f{index}"
        path.write_bytes(b"x" * FILE_BYTES)
        with open(path, "rb", buffering=0) as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            truncator = PROCESS_CONTEXT.Process(target=truncate_file, args=(path, random.random() * 0.003))
            truncator.start()
            data = b"".join(iter(lambda: file.read(65536), b""))
        truncator.join()
        if 0 in data:
            wrong_rounds.append((len(data), data.index(0), data.count(0)))
        path.unlink()
    return Result(not wrong_rounds, f"{len(wrong_rounds)} of {ROUND_COUNT} had zeros; (length, first zero, zero count): {wrong_rounds[:3]}")


run_case(check_reads)
