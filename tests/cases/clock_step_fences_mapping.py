#!/usr/bin/env python3
"""A mapping survives a forward step of the wall clock, and its store merges with another mount's write.

No process stops, so the claim never expires. The control does not change the clock.
"""

import contextlib
import mmap
import os
import struct
import time
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case, run_command

PAGE_BYTES = 4096
CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 20
SOURCE = Path(__file__).resolve().with_name("clock-faults.c")


def check_mapping(work_directory: Path) -> Result:
    library = work_directory / "clock-faults.so"
    run_command("gcc", "-shared", "-fPIC", "-o", library, SOURCE, "-ldl")
    environment = {**os.environ, "FAULT_DIRECTORY": str(work_directory), "LD_PRELOAD": str(library)}
    cluster = Cluster(work_directory, "--sites 1 --mounts 2", environment)
    mapped_path, other_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    mapped_path.write_bytes(b"0" * 2 * PAGE_BYTES)
    mapping = mmap.mmap(os.open(mapped_path, os.O_RDWR), PAGE_BYTES)
    other_descriptor = os.open(other_path, os.O_WRONLY)
    os.pwrite(other_descriptor, b"other", PAGE_BYTES)
    # The first watch of the claim starts after 20 ms, and lasts 700 ms.
    time.sleep(0.2)
    mapping[:5] = b"store"
    with open(work_directory / "austin.clock", "r+b") as settings:
        settings.write(struct.pack("q", CLOCK_OFFSET_SECONDS))
    os.fsync(other_descriptor)
    is_saved = False
    with contextlib.suppress(OSError):
        mapping.flush()
        is_saved = True
    content = other_path.read_bytes().replace(b"0", b"")
    return Result(is_saved and content == b"storeother", f"`msync` has {is_saved=}, and the file has {content=}")


run_case(check_mapping, commands=["gcc"])
