#!/usr/bin/env python3
"""Two mounts append records of 200 kB with io_submit, through O_RDWR | O_APPEND descriptors, while another process creates
directories on both. Control: write instead of io_submit. Right outcome: no record is torn, and no mkdir takes 1.5 s."""

import ctypes
import mmap
import os
import platform
import struct
import time
from collections.abc import Callable
from pathlib import Path

from common import IS_CONTROL, PROCESS_CONTEXT, Cluster, MissingRequirementError, Result, run_case

DURATION_SECONDS = 8
USES_RING = "USES_RING" in os.environ
RECORDS = [letter * 199_999 + b"\n" for letter in (b"A", b"B")]
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IORING_OP_WRITE, IORING_ENTER_GETEVENTS, IORING_OFF_SQES = 23, 1, 0x10000000
IOCB_CMD_PWRITE = 1


def create_ring_writer(descriptor: int, address: int, length: int) -> Callable[[], int]:
    """Returns a function that writes the buffer at `address` through io_uring, and returns the result."""
    syscall, parameters = ctypes.CDLL(None).syscall, ctypes.create_string_buffer(120)
    ring_descriptor = syscall(SYS_IO_URING_SETUP, 1, parameters)
    if ring_descriptor < 0:
        raise MissingRequirementError("the case needs io_uring")
    submission_tail, completion_head, completions = struct.unpack_from("44xI32xI16xI", parameters.raw)
    rings = memoryview(mmap.mmap(ring_descriptor, mmap.PAGESIZE)).cast("i")
    entry = struct.pack("B3xiqQI36x", IORING_OP_WRITE, descriptor, -1, address, length)
    mmap.mmap(ring_descriptor, len(entry), offset=IORING_OFF_SQES).write(entry)

    def write_buffer() -> int:
        rings[submission_tail // 4] += 1
        assert syscall(SYS_IO_URING_ENTER, ring_descriptor, 1, 1, IORING_ENTER_GETEVENTS, None, None) == 1
        # The ring has two completions of 16 bytes.
        result = rings[completions // 4 + rings[completion_head // 4] % 2 * 4 + 2]
        rings[completion_head // 4] += 1
        return result

    return write_buffer


def append_records(path: Path, record: bytes, deadline: float) -> None:
    descriptor, buffer = os.open(path, os.O_RDWR | os.O_APPEND), ctypes.create_string_buffer(record)
    syscall, context, event = ctypes.CDLL(None).syscall, ctypes.c_ulong(), ctypes.create_string_buffer(32)
    request = struct.pack("16xH2xIQQ24x", IOCB_CMD_PWRITE, descriptor, ctypes.addressof(buffer), len(record))
    assert syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    write_buffer = create_ring_writer(descriptor, ctypes.addressof(buffer), len(record)) if USES_RING else None
    while time.monotonic() < deadline:
        if IS_CONTROL:
            assert os.write(descriptor, record) == len(record)
        elif write_buffer:
            assert write_buffer() == len(record)
        else:
            assert syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_char_p(request))) == 1
            assert syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1
            assert struct.unpack("16xq8x", event.raw) == (len(record),)
        time.sleep(0.01)
    os.close(descriptor)


def check_records(work_directory: Path) -> Result:
    if platform.machine() != "x86_64" or not Path("/proc/sys/fs/aio-nr").exists():
        raise MissingRequirementError("the case needs the AIO system calls of x86_64")
    if USES_RING:
        create_ring_writer(-1, 0, 0)
    cluster = Cluster(work_directory, "--sites 1 --shards 2 --mounts 2")
    paths = [cluster.get_mount("austin", index) / "log" for index in range(2)]
    paths[0].touch()
    deadline, writers = time.monotonic() + DURATION_SECONDS, []
    for path, record in zip(paths, RECORDS, strict=True):
        writers.append(PROCESS_CONTEXT.Process(target=append_records, args=(path, record, deadline)))
        writers[-1].start()
    latencies: list[float] = []
    while (start_time := time.monotonic()) < deadline:
        paths[len(latencies) % 2].with_name(str(len(latencies))).mkdir()
        latencies.append(time.monotonic() - start_time)
    for writer in writers:
        writer.join()
        assert writer.exitcode == 0
    lines = paths[1].read_bytes().splitlines(keepends=True)
    torn_count = sum(line not in RECORDS for line in lines)
    summary = f"{torn_count} of {len(lines)} records are torn; the slowest mkdir took {max(latencies):.1f} s"
    return Result(torn_count == 0 and ("IGNORES_LATENCY" in os.environ or max(latencies) < 1.5), summary)


run_case(check_records)
