#!/usr/bin/env python3
"""A process opens a log for appending, and empties it with `truncate(path, 0)`, at once or one second later. It keeps the handle open.
Control: a local directory. Right outcome: another mount sees the empty file once `truncate` has returned."""

import os
import time
from pathlib import Path

from common import Result, run_case, start_cluster_or_control


def check_truncation(work_directory: Path) -> Result:
    cluster = start_cluster_or_control(work_directory, "--sites 1 --shards 2 --mounts 2")
    contents = {}
    for delay in 0, 1:
        paths = [cluster.get_mount("austin", index) / f"log-{delay}" for index in range(2)]
        paths[0].write_bytes(b"old line\n")
        # The kernel then caches the name and the attributes.
        for _ in range(200):
            paths[0].stat()
            time.sleep(0.001)
        descriptor = os.open(paths[0], os.O_WRONLY | os.O_APPEND)
        time.sleep(delay)
        os.truncate(paths[0], 0)
        contents[delay] = paths[1].read_bytes()
        os.close(descriptor)
    return Result(not any(contents.values()), f"the other mount reads, by delay: {contents}")


run_case(check_truncation)
