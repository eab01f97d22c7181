#!/usr/bin/env python3
"""One mount opens an earlier output with O_TRUNC. After that open has returned, a second mount opens the file, allocates
two pages, maps them, fills the second page and saves it with msync, fsync and close. The first mount then writes the first
page and closes. Control: the first mount calls fsync after its open.
Right outcome: the file has both pages. A truncation erases nothing that another mount saves later."""

import mmap
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

PAGE_BYTES = 4096
HEADER, BODY = b"h" * PAGE_BYTES, b"b" * PAGE_BYTES


def check_pages(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    path, other_path = (cluster.get_mount("austin", index) / "output" for index in range(2))
    path.write_bytes(b"o" * 2 * PAGE_BYTES)
    with open(path, "wb", buffering=0) as header_writer:
        if IS_CONTROL:
            os.fsync(header_writer)
        with open(other_path, "r+b", buffering=0) as body_writer:
            os.posix_fallocate(body_writer.fileno(), 0, 2 * PAGE_BYTES)
            with mmap.mmap(body_writer.fileno(), 2 * PAGE_BYTES) as mapping:
                mapping[PAGE_BYTES:] = BODY
                mapping.flush()
            os.fsync(body_writer)
        header_writer.write(HEADER)
    content = path.read_bytes()
    return Result(
        content == HEADER + BODY,
        f"size={len(content)}, expected {2 * PAGE_BYTES}; {content.count(b'b')} of {PAGE_BYTES} saved bytes remain",
    )


run_case(check_pages)
