#!/usr/bin/env python3
"""Two processes of one mount keep adding and removing a hard link of their own to one file, whose first name always exists. Three others `stat` it.
Control: a local directory. Right outcome: no `link` gives ENOENT, and no `stat` gives a link count of 0."""

import os
import random
import time
from collections import Counter
from pathlib import Path

from common import PROCESS_CONTEXT, Result, run_case, start_cluster_or_control

LOAD_SECONDS = 30


def check_links(work_directory: Path) -> Result:
    path = start_cluster_or_control(work_directory, "--sites 1 --shards 2").get_mount("austin") / "file"
    path.touch()
    queue, deadline = PROCESS_CONTEXT.Queue(), time.monotonic() + LOAD_SECONDS

    def run_worker(index: int) -> None:
        counts, descriptor = Counter(), os.open(path, os.O_WRONLY)
        while time.monotonic() < deadline:
            if index >= 2:
                counts["zero_link_count"] += (path.stat().st_nlink == 0) + (os.fstat(descriptor).st_nlink == 0)
                continue
            try:
                os.link(path, f"{path}.{index}")
            except FileNotFoundError:
                counts["missing_source"] += 1
                continue
            os.unlink(f"{path}.{index}")
            counts["linked"] += 1
            time.sleep(random.random() * 0.01)
        queue.put(counts)

    for index in range(5):
        PROCESS_CONTEXT.Process(target=run_worker, args=(index,)).start()
    counts = sum((queue.get() for _ in range(5)), Counter())
    return Result(set(counts) == {"linked"}, str(dict(counts)))


run_case(check_links)
