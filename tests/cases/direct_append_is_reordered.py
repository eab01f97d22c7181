#!/usr/bin/env python3
"""One process appends 8 MiB with one write to a file that is open with O_DIRECT, as `dd oflag=append,direct,dsync` does.
There is one mount, no other writer and no fault. Control: without O_DIRECT. Right outcome: the file equals the buffer."""

import mmap
import os
from pathlib import Path

from common import IS_CONTROL, MIB, Cluster, Result, run_case

CONTENT = b"".join(bytes([letter]) * MIB for letter in b"ABCDEFGH")
ACCESS_FLAGS = [os.O_RDWR, os.O_WRONLY | os.O_DSYNC] * 5


def check_order(work_directory: Path) -> Result:
    mount = Cluster(work_directory, "--sites 1 --shards 2").get_mount("austin")
    aligned_buffer = mmap.mmap(-1, len(CONTENT))
    aligned_buffer.write(CONTENT)
    wrong_orders = []
    for index, flags in enumerate(ACCESS_FLAGS):
        path = mount / f"log-{index}"
        descriptor = os.open(path, flags | os.O_CREAT | os.O_APPEND | (0 if IS_CONTROL else os.O_DIRECT))
        assert os.write(descriptor, aligned_buffer) == len(CONTENT)
        os.fsync(descriptor)
        os.close(descriptor)
        content = path.read_bytes()
        if content != CONTENT:
            wrong_orders.append(content[::MIB].decode())
    return Result(not wrong_orders, f"{len(wrong_orders)} of {len(ACCESS_FLAGS)} files differ; orders={wrong_orders}")


run_case(check_order)
