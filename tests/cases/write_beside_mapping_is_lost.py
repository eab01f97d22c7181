#!/usr/bin/env python3
"""Two processes of one mount map a file. Each updates its own 8 bytes, by a store or by pwrite, and reads them back.
Control: there are no stores. Right outcome: each reads its last value, also after fsync."""

import mmap
import os
import random
import struct
import time
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

MOUNT_INDEXES = [int(digit) for digit in os.environ.get("MOUNT_INDEXES", "00")]
RUN_SECONDS = 20


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 3")
    (cluster.get_mount("austin") / "data").write_bytes(bytes(8192))
    counts, deadline = PROCESS_CONTEXT.Array("q", 3), time.monotonic() + RUN_SECONDS

    def update_slot(mount_index: int, offset: int) -> None:
        generator, path = random.Random(), cluster.get_mount("austin", mount_index) / "data"
        time.sleep(0.3 * mount_index)
        descriptor, number = os.open(path, os.O_RDWR), 0
        mapping = mmap.mmap(descriptor, 8192) if mount_index == 0 else None
        while time.monotonic() < deadline:
            number += 1
            value = struct.pack("q", number)
            if mapping and not IS_CONTROL and generator.random() < 0.5:
                mapping[offset : offset + 8] = value
            else:
                os.pwrite(descriptor, value, offset)
            if generator.random() < 0.2:
                os.fsync(descriptor)
            time.sleep(generator.choice([0, 0.001, 0.01]))
            counts[0] += 1
            if os.pread(descriptor, 8, offset) != value:
                counts[1] += 1
                os.fsync(descriptor)
                time.sleep(0.2)
                counts[2] += (cluster.get_mount("austin", 2) / "data").read_bytes()[offset : offset + 8] != value

    workers = [
        PROCESS_CONTEXT.Process(target=update_slot, args=(mount_index, 1000 * index))
        for index, mount_index in enumerate(MOUNT_INDEXES)
    ]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    is_passed = counts[1] == 0 and all(worker.exitcode == 0 for worker in workers)
    return Result(is_passed, f"{counts[0]} writes, {counts[1]} not read back, {counts[2]} missing at a third mount after fsync")


run_case(check_file)
