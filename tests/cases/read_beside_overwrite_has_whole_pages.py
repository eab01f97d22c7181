#!/usr/bin/env python3
"""One mount keeps overwriting a file of 4 MiB in place. A process reads it with single calls through a second mount, while
another calls `stat`. Each variant has its own file. Right outcome: each read has the full length, and each of its pages
is that page of a version from the last one saved before the read to the last one started before its end. None has zeros."""

import ctypes
import itertools
import mmap
import os
import platform
import struct
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from common import BINARY, MIB, PROCESS_CONTEXT, Cluster, MissingRequirementError, Result, run_case, wait_until

FILE_BYTES = 4 * MIB
PAGE_BYTES = 4096
# The version and the index of a page.
STAMP = struct.Struct("II")
# Each variant runs for this long, and until its reads have shown this many versions.
DURATION_SECONDS = 4
VERSION_COUNT = 10
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
LIBC = ctypes.CDLL(None)


class Variant(NamedTuple):
    # With O_RDWR, the writer has O_RDWR too, and the reader's handle can bypass the page cache.
    flags: int
    is_outside_pid_namespace: bool = False
    # A process of the reader's mount keeps writing a byte after the overwritten range.
    has_own_writer: bool = False
    uses_aio: bool = False


VARIANTS = [
    Variant(os.O_RDONLY),
    Variant(os.O_RDONLY, is_outside_pid_namespace=True),
    Variant(os.O_RDONLY, has_own_writer=True),
    Variant(os.O_RDWR),
    Variant(os.O_RDWR, is_outside_pid_namespace=True),
    Variant(os.O_RDWR, uses_aio=True),
]


def create_page(version, index):
    return STAMP.pack(version, index) * (PAGE_BYTES // STAMP.size)


def overwrite_file(path, flags, started_version, saved_version):
    descriptor, buffer = os.open(path, os.O_CREAT | flags), mmap.mmap(-1, FILE_BYTES)
    for version in itertools.count(1):
        buffer[:] = b"".join(create_page(version, index) for index in range(FILE_BYTES // PAGE_BYTES))
        started_version.value = version
        os.pwrite(descriptor, buffer, 0)
        os.fsync(descriptor)
        saved_version.value = version


def write_last_byte(path):
    descriptor = os.open(path, os.O_WRONLY)
    for value in itertools.cycle(range(256)):
        os.pwrite(descriptor, bytes([value]), FILE_BYTES)
        time.sleep(0.01)


def poll_attributes(path):
    while True:
        path.stat()


def submit_read(context, descriptor, buffer):
    address, event, count = ctypes.addressof(ctypes.c_char.from_buffer(buffer)), (ctypes.c_int64 * 4)(), ctypes.c_long(1)
    # An `iocb` with the opcode IOCB_CMD_PREAD and the offset 0.
    request = ctypes.c_char_p(struct.pack("20xIQQ24x", descriptor, address, FILE_BYTES))
    assert LIBC.syscall(SYS_IO_SUBMIT, context, count, ctypes.byref(request)) == 1
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, count, count, event, None) == 1
    return event[2]


def check_variant(variant, context, writer_path, reader_path):
    """Returns the number of reads, and of those with several versions."""
    started_version, saved_version = (PROCESS_CONTEXT.RawValue("i") for _ in range(2))
    writer_flags = os.O_RDWR if variant.flags == os.O_RDWR else os.O_WRONLY
    writer = PROCESS_CONTEXT.Process(target=overwrite_file, args=(writer_path, writer_flags, started_version, saved_version))
    writer.start()
    assert wait_until(lambda: saved_version.value > 0, 20)
    targets = [poll_attributes, write_last_byte] if variant.has_own_writer else [poll_attributes]
    processes = [PROCESS_CONTEXT.Process(target=target, args=(reader_path,)) for target in targets]
    for process in processes:
        process.start()
    descriptor, buffer = os.open(reader_path, variant.flags), mmap.mmap(-1, FILE_BYTES)
    deadline, read_count, mixed_count, all_versions = time.monotonic() + DURATION_SECONDS, 0, 0, set()
    while time.monotonic() < deadline or len(all_versions) < VERSION_COUNT:
        assert all(process.is_alive() for process in [writer, *processes]), f"{variant}: a process has failed"
        min_version = saved_version.value
        byte_count = submit_read(context, descriptor, buffer) if variant.uses_aio else os.preadv(descriptor, [buffer], 0)
        expected_versions, versions = range(min_version, started_version.value + 1), set()
        assert byte_count == FILE_BYTES, f"{variant}: a read has returned {byte_count}"
        for index in range(FILE_BYTES // PAGE_BYTES):
            page = buffer[index * PAGE_BYTES : (index + 1) * PAGE_BYTES]
            version = STAMP.unpack_from(page)[0]
            assert version in expected_versions, f"{variant}: page {index} has {version=}, not one of {expected_versions}"
            assert page == create_page(version, index), f"{variant}: page {index} has bytes of several pages"
            versions.add(version)
        read_count, mixed_count = read_count + 1, mixed_count + (len(versions) > 1)
        all_versions |= versions
    for process in writer, *processes:
        process.kill()
    os.close(descriptor)
    return read_count, mixed_count


def check_reads(work_directory: Path) -> Result:
    context = ctypes.c_ulong()
    if platform.machine() != "x86_64" or LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) != 0:
        raise MissingRequirementError("the case needs `io_setup` on x86_64")
    cluster, container_mount = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2"), work_directory / "container"
    container_mount.mkdir()
    command = [BINARY, "mount", "--cluster", cluster.directory, "--site", "austin", "--foreground", container_mount]
    subprocess.Popen(["unshare", "--pid", "--fork", *command], stderr=subprocess.DEVNULL)
    assert wait_until(container_mount.is_mount, 20)
    counts = []
    for index, variant in enumerate(VARIANTS):
        reader_mount = container_mount if variant.is_outside_pid_namespace else cluster.get_mount("austin", 1)
        counts.append(check_variant(variant, context, cluster.get_mount("austin") / str(index), reader_mount / str(index)))
    return Result(True, f"reads, and reads of several versions, in each variant: {counts}")


run_case(check_reads, commands=["unshare"], needs_root=True)
