#!/usr/bin/env python3
"""A mount has an idle writer and a reader of a file, which munich then extends. A new handle maps the new version and stores
to it. The old writer writes one byte before the msync. Control: no reader. Right outcome: some version has the store."""

import mmap
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case


def check_file(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --mounts 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    (austin / "data").write_bytes(b"o" * 10)
    old_writer = os.open(austin / "data", os.O_WRONLY)
    if not IS_CONTROL:
        os.open(austin / "data", os.O_RDONLY)
    cluster.sync_sites()
    (munich / "data").write_bytes(b"m" * 20000)
    cluster.sync_sites()
    descriptor = os.open(austin / "data", os.O_RDWR)
    with mmap.mmap(descriptor, 20000) as mapping:
        mapping[10000:10005] = b"STORE"
        os.pwrite(old_writer, b"F", 0)
        mapping.flush()
    os.fsync(descriptor)
    os.close(descriptor)
    os.close(old_writer)
    cluster.sync_sites()
    contents = {path.name: path.read_bytes() for path in munich.glob("data*")}
    has_store = any(b"STORE" in content for content in contents.values())
    sizes = {name: len(content) for name, content in contents.items()}
    return Result(has_store, f"msync, fsync and close succeeded; {has_store=} {sizes=}")


run_case(check_file)
