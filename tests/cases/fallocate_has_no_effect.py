#!/usr/bin/env python3
"""A writer at austin has read a file of 5000 bytes, and munich shortens it. Another process locks and reads it through an earlier handle.
The writer calls posix_fallocate(0, 5000). Control: no lock.
Right outcome: the writer's size is at least 5000 and a store to its mapping works. No reader gets bytes that no version has."""

import fcntl
import mmap
import os
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case


def run_process(target, *arguments) -> int:
    process = PROCESS_CONTEXT.Process(target=target, args=arguments)
    process.start()
    process.join()
    return process.exitcode


def read_under_lock(descriptor: int) -> None:
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    os.pread(descriptor, 9999, 0)
    fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_size(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2")
    path, munich = cluster.get_mount("austin") / "f", cluster.get_mount("munich")
    path.write_bytes(b"o" * 5000)
    writer, viewer = os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)
    os.read(writer, 9999)
    mapping = mmap.mmap(writer, 5000)
    cluster.sync_sites()
    (munich / "f").write_bytes(b"munich;")
    cluster.sync_sites()
    if not IS_CONTROL:
        run_process(read_under_lock, viewer)
    os.posix_fallocate(writer, 0, 5000)
    output, pipe = os.pipe()
    os.sendfile(pipe, viewer, 0, 9999)
    sent, size = os.read(output, 9999), os.fstat(writer).st_size
    status = run_process(mapping.__setitem__, 4999, 69)
    return Result(size >= 5000 and status == 0, f"{size=}, store {status=}, sendfile gave {len(sent)} bytes with {sent.count(0)} zeros")


run_case(check_size)
