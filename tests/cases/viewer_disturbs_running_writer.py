#!/usr/bin/env python3
"""A job at austin has written and saved its output, and keeps the handle. A viewer on its mount has the file open too. Munich replaces the
content, and the viewer reads. The job then continues in one of three ways: it writes while the viewer has a shared lock, it enlarges the
file by `fstat` and `ftruncate` and writes, or it maps what it has written. Control: the viewer does not read.
Right outcome: the job succeeds, and one version has its whole output."""

import contextlib
import ctypes
import fcntl
import mmap
import os
from collections.abc import Callable
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, Result, run_case

FIRST_PART, SECOND_PART = b"a" * 20_000, b"b" * 100


def write_beside_lock(writer: int, viewer: int) -> None:
    fcntl.flock(viewer, fcntl.LOCK_SH)
    os.write(writer, SECOND_PART)


def enlarge_and_write(writer: int, _viewer: int) -> None:
    os.ftruncate(writer, os.fstat(writer).st_size + len(SECOND_PART))
    os.write(writer, SECOND_PART)


def map_and_write(writer: int, _viewer: int) -> None:
    # The module `mmap` would refuse a length beyond the result of `fstat`.
    map_file = ctypes.CDLL(None).mmap
    map_file.restype = ctypes.c_void_p
    address = map_file(None, ctypes.c_size_t(len(FIRST_PART)), mmap.PROT_READ, mmap.MAP_SHARED, writer, ctypes.c_long(0))
    assert ctypes.string_at(address, len(FIRST_PART)) == FIRST_PART
    os.write(writer, SECOND_PART)


def run_job(cluster: Cluster, continue_job: Callable[[int, int], None]) -> str | None:
    """Returns a description of the failure, if any."""
    path, remote_path = (cluster.get_mount(site) / continue_job.__name__ for site in ("austin", "munich"))
    writer, viewer = os.open(path, os.O_RDWR | os.O_CREAT), os.open(path, os.O_RDONLY)
    os.write(writer, FIRST_PART)
    os.fsync(writer)
    cluster.sync_sites()
    remote_path.write_bytes(b"munich\n")
    cluster.sync_sites()
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            os.pread(viewer, 100, 0)
    job = PROCESS_CONTEXT.Process(target=continue_job, args=(writer, viewer))
    job.start()
    job.join(30)
    os.close(writer)
    os.close(viewer)
    cluster.sync_sites()
    contents = [version.read_bytes() for version in remote_path.parent.glob(f"{path.name}*")]
    if job.exitcode == 0 and FIRST_PART + SECOND_PART in contents:
        return None
    return f"{path.name}: exit code {job.exitcode}, sizes and zero counts {[(len(content), content.count(0)) for content in contents]}"


def check_jobs(work_directory: Path) -> Result:
    cluster = Cluster(work_directory, "--sites 2 --shards 2 --wan none")
    failures = [failure for job in (write_beside_lock, enlarge_and_write, map_and_write) if (failure := run_job(cluster, job))]
    return Result(not failures, f"{failures=}")


run_case(check_jobs)
