#!/usr/bin/env python3
"""One `io_submit` read of 4 MiB through `O_RDWR` returns one version, while another mount rewrites the file.

The writer has the file open with `O_RDWR`, so the reader's handle bypasses the page cache. The control reads through
`O_RDONLY`.
"""

import ctypes
import itertools
import os
import platform
import struct
import time
from pathlib import Path

from common import IS_CONTROL, MIB, PROCESS_CONTEXT, Cluster, MissingRequirementError, Result, run_case

FILE_BYTES = 4 * MIB
# Below the 5 s after which a periodic commit could save a part of one `pwrite`.
DURATION_SECONDS = 4
# A read that takes longer may mix versions.
READ_TIMEOUT_SECONDS = 1
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
LIBC = ctypes.CDLL(None)


def rewrite_file(descriptor: int) -> None:
    for value in itertools.cycle(range(2, 256)):
        os.pwrite(descriptor, bytes([value]) * FILE_BYTES, 0)
        os.fsync(descriptor)


def read_file(context: ctypes.c_ulong, descriptor: int) -> bytes:
    buffer, event, count = ctypes.create_string_buffer(FILE_BYTES), (ctypes.c_int64 * 4)(), ctypes.c_long(1)
    # An `iocb` with the opcode IOCB_CMD_PREAD and the offset 0.
    request = ctypes.c_char_p(struct.pack("20xIQQ24x", descriptor, ctypes.addressof(buffer), FILE_BYTES))
    assert LIBC.syscall(SYS_IO_SUBMIT, context, count, ctypes.byref(request)) == 1
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, count, count, event, None) == 1
    assert event[2] == FILE_BYTES
    return buffer.raw


def check_reads(work_directory: Path) -> Result:
    context = ctypes.c_ulong()
    if platform.machine() != "x86_64" or LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) != 0:
        raise MissingRequirementError("the case needs `io_setup` on x86_64")
    cluster = Cluster(work_directory, "--sites 1 --mounts 2")
    writer_path, reader_path = (cluster.get_mount("austin", index) / "table" for index in range(2))
    writer_path.write_bytes(b"\1" * FILE_BYTES)
    writer = PROCESS_CONTEXT.Process(target=rewrite_file, args=(os.open(writer_path, os.O_RDWR),))
    writer.start()
    deadline = time.monotonic() + DURATION_SECONDS
    descriptor = os.open(reader_path, os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    read_count = mixed_count = 0
    while (start_time := time.monotonic()) < deadline:
        data = read_file(context, descriptor)
        is_timely = time.monotonic() - start_time < READ_TIMEOUT_SECONDS
        read_count += 1
        mixed_count += is_timely and data.count(data[0]) != FILE_BYTES
    writer.kill()
    return Result(mixed_count == 0, f"{read_count=}, {mixed_count=}")


run_case(check_reads)
