#!/usr/bin/env python3
"""One process at austin has read a file, and munich rewrites it. The process takes `flock`, learns the new version in one of several
ways, and edits it under that lock. Control: it also calls pread on the locked handle.
Right outcome: the edit applies to the bytes that the process has seen under its lock."""

import fcntl
import mmap
import os
from pathlib import Path

from common import IS_CONTROL, Cluster, Result, run_case

OLD, NEW = b"o" * 8, b"m" * 12


def check_edits(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    austin, munich = cluster.get_mount("austin"), cluster.get_mount("munich")
    descriptors, failures = {}, {}
    for name in "ftruncate", "fallocate", "second_descriptor", "mapping", "sendfile":
        (austin / name).write_bytes(OLD)
        descriptors[name] = os.open(austin / name, os.O_RDWR)
        os.read(descriptors[name], 100)
    cluster.sync_sites()
    for name in descriptors:
        (munich / name).write_bytes(NEW)
    cluster.sync_sites()
    for name, descriptor in descriptors.items():
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        size = os.fstat(descriptor).st_size
        assert size == len(NEW)
        if IS_CONTROL:
            os.pread(descriptor, 100, 0)
        if name in ("ftruncate", "fallocate"):
            os.ftruncate(descriptor, size + 2) if name == "ftruncate" else os.posix_fallocate(descriptor, size, 2)
            os.pwrite(descriptor, b"EE", size)
            expected = NEW + b"EE"
        else:
            # This also fills the page cache, as a read by any other process would.
            assert (austin / name).read_bytes() == NEW
            if name == "mapping":
                with mmap.mmap(descriptor, size, prot=mmap.PROT_READ) as mapping:
                    assert mapping[:] == NEW
            elif name == "sendfile":
                reader, writer = os.pipe()
                os.sendfile(writer, descriptor, 0, size)
                assert os.read(reader, size) == NEW
            os.pwrite(descriptor, b"E", 0)
            expected = b"E" + NEW[1:]
        os.close(descriptor)
        if (content := (austin / name).read_bytes()) != expected:
            failures[name] = content
    return Result(not failures, f"{failures=}")


run_case(check_edits)
